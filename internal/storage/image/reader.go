package image

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// Reader gives back the sound blocks of an image. It reads a few transfers ahead.
//
// Damage is no error: blocks are then left out, and the Sum is another. An image that is missing has no blocks.
type Reader struct {
	name, sum uint64
	// read has the transfers in order, and is closed after the last. ReadErr may then be looked at.
	read    chan []byte
	readErr error
	// left is the end of current, and begins at offset.
	current, left []byte
	offset        int64
	// joined has the last block that lay in several transfers.
	joined []byte
	ended  bool
	err    error
}

// Open begins to read an image. Call Close.
func (d *Dir) Open(name uint64) *Reader {
	const transfersAhead = 2
	r := &Reader{name: name, read: make(chan []byte, transfersAhead)}
	go func() {
		defer close(r.read)
		if err := r.readFile(d.Path(name)); !errors.Is(err, fs.ErrNotExist) {
			r.readErr = err
		}
	}()
	if found := r.take(headBytes); found != nil {
		if later := order.Uint32(found[len(magic):]); later > format && bytes.Equal(found, head(later)) {
			r.ended, r.err = true, fmt.Errorf("%s: %w, in format %d; this one reads up to format %d", d.Path(name), ErrLaterFormat, later, format)
		}
	}
	return r
}

func (r *Reader) readFile(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	passCacheBy(f)
	for {
		transfer := transfers.Get()
		// A read of a file is short only at its end, and one from there would not be aligned.
		n, err := f.Read(transfer)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if r.read <- transfer[:n]; n < len(transfer) {
			return nil
		}
	}
}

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
		r.current = <-r.read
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
	for transfer := range r.read {
		transfers.Put(transfer)
	}
	return r.sum, errors.Join(r.err, r.readErr)
}
