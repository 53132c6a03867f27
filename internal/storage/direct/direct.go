// Package direct reads and writes large files past the page cache, where the system allows that.
// Such files are as large as the memory, and only a start reads them.
package direct

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

const (
	// TransferBytes is how much the disk reads or writes at once.
	TransferBytes = 2 << 20
	// AlignBytes divides each transfer's size, its place in the file, and its address.
	AlignBytes = 4096
	// transfersAhead keep a disk busy, and no other user of it waiting for long.
	transfersAhead = 3
)

var spare sync.Pool

// NewTransfer returns the memory for one, with any content.
func NewTransfer() []byte {
	if transfer, ok := spare.Get().(*[TransferBytes]byte); ok {
		return transfer[:]
	}
	room := make([]byte, TransferBytes+AlignBytes)
	return room[-uintptr(unsafe.Pointer(&room[0]))%AlignBytes:][:TransferBytes:TransferBytes]
}

// Recycle takes back what NewTransfer gave, or nil.
func Recycle(transfer []byte) {
	if transfer != nil {
		spare.Put((*[TransferBytes]byte)(transfer[:TransferBytes]))
	}
}

// Reader reads a file from its start, a few transfers ahead. Call Stop before the file is closed.
type Reader struct {
	file *os.File
	// ahead has the transfers that are being read, in order. The next begins at unread.
	ahead  []chan outcome
	unread int64
	// left is the end of current, which was the last once err is set.
	current, left []byte
	err           error
	waited        time.Duration
}

type outcome struct {
	content []byte
	err     error
}

// NewReader begins to read.
func NewReader(f *os.File) *Reader {
	PassCacheBy(f)
	r := &Reader{file: f}
	for range transfersAhead {
		r.readAhead()
	}
	return r
}

func (r *Reader) readAhead() {
	read, offset := make(chan outcome, 1), r.unread
	r.ahead, r.unread = append(r.ahead, read), offset+TransferBytes
	go func() {
		// A read of a file is short only at its end, and a second one from there would not be aligned.
		content, n, err := NewTransfer(), 0, error(syscall.EINTR)
		for errors.Is(err, syscall.EINTR) {
			n, err = syscall.Pread(int(r.file.Fd()), content, offset)
		}
		if err != nil {
			n, err = 0, &os.PathError{Op: "read", Path: r.file.Name(), Err: err}
		} else if n < len(content) {
			err = io.EOF
		}
		read <- outcome{content[:n], err}
	}()
}

// Take returns some bytes and at most so many, which are good until the next call, or else an error.
func (r *Reader) Take(most int) (taken []byte, err error) {
	for len(r.left) == 0 {
		if r.err != nil {
			return nil, r.err
		}
		Recycle(r.current)
		began := time.Now()
		next := <-r.ahead[0]
		r.ahead, r.waited = r.ahead[1:], r.waited+time.Since(began)
		if r.current, r.left, r.err = next.content, next.content, next.err; r.err == nil {
			r.readAhead()
		}
	}
	n := min(most, len(r.left))
	taken, r.left = r.left[:n:n], r.left[n:]
	return taken, nil
}

// Read is Take into p.
func (r *Reader) Read(p []byte) (int, error) {
	taken, err := r.Take(len(p))
	return copy(p, taken), err
}

// Waited returns how long the Reader has waited for the disk in all.
func (r *Reader) Waited() time.Duration { return r.waited }

// Stop waits for the reads that are under way.
func (r *Reader) Stop() {
	Recycle(r.current)
	for _, read := range r.ahead {
		Recycle((<-read).content)
	}
}
