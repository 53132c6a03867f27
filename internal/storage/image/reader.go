package image

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"
)

// Reader gives back the sound blocks of an image. It reads a few transfers ahead.
//
// Damage is no error: blocks are then left out, and the Sum is another. An image that is missing has no blocks.
type Reader struct {
	name, sum uint64
	file      *os.File
	// ahead has the transfers that are being read, in order. The next begins at unread.
	ahead  []chan transfer
	unread int64
	waited time.Duration
	// left is the end of current, and begins at offset.
	current, left []byte
	offset        int64
	// joined has the last block that lay in several transfers.
	joined []byte
	ended  bool
	err    error
}

type transfer struct {
	content []byte
	err     error
}

// transfersAhead keep a disk busy, and no other user of it waiting for long.
const transfersAhead = 3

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
	passCacheBy(f)
	for range transfersAhead {
		r.readAhead()
	}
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

func (r *Reader) readAhead() {
	read, offset := make(chan transfer, 1), r.unread
	r.ahead, r.unread = append(r.ahead, read), offset+transferBytes
	go func() {
		// A read of a file is short only at its end, and a second one from there would not be aligned.
		content := transfers.Get()
		n, err := syscall.Pread(int(r.file.Fd()), content, offset)
		for errors.Is(err, syscall.EINTR) {
			n, err = syscall.Pread(int(r.file.Fd()), content, offset)
		}
		read <- transfer{content[:max(n, 0)], err}
	}()
}

// nextTransfer returns nil after the last.
func (r *Reader) nextTransfer() []byte {
	began := time.Now()
	next := <-r.ahead[0]
	r.ahead, r.waited, r.err = r.ahead[1:], r.waited+time.Since(began), errors.Join(r.err, next.err)
	if len(next.content) == 0 {
		transfers.Put(next.content)
		return nil
	}
	r.readAhead()
	return next.content
}

// Waited returns how long the Reader has waited for the disk in all.
func (r *Reader) Waited() time.Duration { return r.waited }

// take returns the next bytes, which are good until the next call, or nil if the image lacks so many.
func (r *Reader) take(bytes int) (taken []byte) {
	r.offset += int64(bytes)
	if bytes <= len(r.left) {
		taken, r.left = r.left[:bytes:bytes], r.left[bytes:]
		return taken
	}
	for r.joined = r.joined[:0]; ; {
		n := min(bytes-len(r.joined), len(r.left))
		if r.joined, r.left = append(r.joined, r.left[:n]...), r.left[n:]; len(r.joined) == bytes {
			return r.joined
		}
		transfers.Put(r.current)
		r.current = r.nextTransfer()
		if r.left = r.current; r.current == nil {
			r.ended = true
			return nil
		}
	}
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
	transfers.Put(r.current)
	for _, read := range r.ahead {
		transfers.Put((<-read).content)
	}
	if r.file != nil {
		_ = r.file.Close() // it was only read
	}
	return r.sum, r.err
}
