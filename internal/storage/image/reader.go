package image

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/waypoint-cache/waypoint/internal/storage/direct"
)

// Reader gives back the sound blocks of an image.
//
// Damage is no error: blocks are then left out, and the Sum is another. An image that is missing has no blocks.
type Reader struct {
	name, sum uint64
	file      *os.File
	in        *direct.Reader
	// offset is that of the next byte.
	offset int64
	// joined has the last block that lay in several transfers.
	joined []byte
	ended  bool
	err    error
}

// Open begins to read an image. Call Close.
func (d *Dir) Open(name uint64) *Reader {
	f, err := os.Open(d.Path(name))
	r := &Reader{name: name, file: f, ended: err != nil}
	if r.ended {
		if !errors.Is(err, fs.ErrNotExist) {
			r.err = err
		}
		return r
	}
	r.in = direct.NewReader(f)
	if err := checkFormat(r.take(headBytes)); err != nil {
		r.ended, r.err = true, err
	}
	return r
}

func checkFormat(found []byte) error {
	if len(found) == headBytes {
		if later := order.Uint32(found[len(magic):]); later > format && bytes.Equal(found, head(later)) {
			return fmt.Errorf("%w, in format %d; this one reads up to format %d", ErrLaterFormat, later, format)
		}
	}
	return nil
}

// CheckFormats returns ErrLaterFormat if Open would for any of some images.
func (d *Dir) CheckFormats(names []uint64) error {
	for _, name := range names {
		if _, err := d.Open(name).Close(); err != nil {
			return fmt.Errorf("%s: %w", d.Path(name), err)
		}
	}
	return nil
}

// Waited returns how long the Reader has waited for the disk in all.
func (r *Reader) Waited() time.Duration {
	if r.in == nil {
		return 0
	}
	return r.in.Waited()
}

// take returns the next bytes, which are good until the next call, or nil if the image lacks so many.
func (r *Reader) take(bytes int) []byte {
	r.offset += int64(bytes)
	for r.joined = r.joined[:0]; len(r.joined) < bytes; {
		part, err := r.in.Take(bytes - len(r.joined))
		if r.ended = err != nil; r.ended {
			if !errors.Is(err, io.EOF) {
				r.err = err
			}
			return nil
		} else if len(part) == bytes {
			return part
		}
		r.joined = append(r.joined, part...)
	}
	return r.joined
}

// Next returns the content of the next sound block, which is good until the next call, or nil after the last.
func (r *Reader) Next() []byte {
	for !r.ended {
		offset := r.offset
		blockHead := r.take(blockHeadBytes)
		if blockHead == nil {
			break
		}
		length, sum := order.Uint32(blockHead), order.Uint64(blockHead[8:])
		if r.ended = order.Uint32(blockHead[4:]) != lengthCheck(length) || length > maxBlockBytes; r.ended {
			break // as at the zeros that follow the last
		}
		if content := r.take(int(length)); content != nil && checksum(r.name, offset, content) == sum {
			r.sum += sum
			return content
		}
	}
	return nil
}

// Close returns the Sum of the blocks that Next has given.
func (r *Reader) Close() (sum uint64, err error) {
	if r.in != nil {
		r.in.Stop()
		_ = r.file.Close() // it was only read
	}
	return r.sum, r.err
}
