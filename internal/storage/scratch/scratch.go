// Package scratch lends pages of disk to data that need not stay in memory.
//
// Nothing here is synced or outlives the process: whatever must survive a
// restart is in the journal too. Reads and writes normally reach only the
// system's page cache. Nothing here is safe for concurrent use.
package scratch

import (
	"fmt"
	"hash/maphash"
	"io"
	"os"
)

// PageBytes is the size of a page.
const PageBytes = 8 << 10

// Page names one page of a Space.
type Page uint32

// Space is a pool of pages.
type Space struct {
	// Lost, unless nil, is called when a page cannot be read, and must not return.
	Lost func(error)

	file file
	// secret is nil in a simulation, which must run alike each time.
	secret *maphash.Seed
	// end is the number of pages in the file, and free lists the unused ones.
	end  Page
	free []Page
	// bytesRead only rises.
	bytesRead int64
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// empty gives back all that was written.
	empty(bytes int64)
}

// Open returns a Space in a file of dir. The file has no name, so the system
// frees it however the process ends.
func Open(dir string) (*Space, error) {
	f, err := createUnnamed(dir)
	if err != nil {
		return nil, err
	}
	return &Space{file: &diskFile{f, dir}, secret: new(maphash.MakeSeed())}, nil
}

// InMemory returns a Space that uses no disk, for simulations and tests.
func InMemory() *Space { return &Space{file: memoryFile{}} }

// SecretHash returns a hash of key that no client can aim, and that lasts as long as the Space. One in memory has none.
func (s *Space) SecretHash(key []byte) (hash uint64, has bool) {
	if s.secret == nil {
		return 0, false
	}
	return maphash.Bytes(*s.secret, key), true
}

// Close frees every page.
func (s *Space) Close() error { return s.file.Close() }

// Bytes returns the size of the pages that are in use.
func (s *Space) Bytes() int64 { return int64(int(s.end)-len(s.free)) * PageBytes }

// FileBytes returns the disk that the Space takes, with its free pages.
func (s *Space) FileBytes() int64 { return offset(s.end) }

// BytesRead returns how much has been read so far.
func (s *Space) BytesRead() int64 { return s.bytesRead }

// Write puts up to PageBytes in a new page. It fails if the disk is full.
func (s *Space) Write(data []byte) (Page, error) {
	page := s.end
	if n := len(s.free); n > 0 {
		page, s.free = s.free[n-1], s.free[:n-1]
	} else {
		s.end++
	}
	if _, err := s.file.WriteAt(data, offset(page)); err != nil {
		s.Free(page)
		return 0, fmt.Errorf("writing to the scratch file: %w", err)
	}
	return page, nil
}

// Read fills data from the start of a page. If the disk fails it calls Lost, or panics,
// since the node has then lost part of its state and must stop before it answers.
func (s *Space) Read(page Page, data []byte) { s.ReadWithin(page, 0, data) }

// ReadWithin is Read, but skips the page's first bytes.
func (s *Space) ReadWithin(page Page, skip int, data []byte) {
	s.bytesRead += int64(len(data))
	if _, err := s.file.ReadAt(data, offset(page)+int64(skip)); err != nil {
		err = fmt.Errorf("reading the scratch file: %w", err)
		if s.Lost != nil {
			s.Lost(err)
		}
		panic(err)
	}
}

// Free gives a page back. The file shrinks once no page is in use.
func (s *Space) Free(page Page) {
	s.free = append(s.free, page)
	if len(s.free) == int(s.end) {
		s.file.empty(s.FileBytes())
		s.end, s.free = 0, nil
	}
}

func offset(page Page) int64 { return int64(page) * PageBytes }

type diskFile struct {
	*os.File
	dir string
}

func createUnnamed(dir string) (*os.File, error) {
	f, err := os.CreateTemp(dir, "scratch-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// empty leaves a large file to another goroutine. The system takes about a millisecond to
// free each 4 MB, and also waits for whatever it is writing to the disk.
func (f *diskFile) empty(bytes int64) {
	const small = 1 << 20
	// If either fails, the disk stays in use.
	if bytes <= small {
		_ = f.Truncate(0)
	} else if fresh, err := createUnnamed(f.dir); err == nil {
		old := f.File
		f.File = fresh
		go old.Close()
	}
}

// memoryFile holds what was last written at each offset.
type memoryFile map[int64][]byte

func (f memoryFile) ReadAt(data []byte, at int64) (int, error) {
	skip := at % PageBytes
	page := f[at-skip]
	if len(page) < int(skip)+len(data) {
		return 0, io.ErrUnexpectedEOF
	}
	return copy(data, page[skip:]), nil
}

func (f memoryFile) WriteAt(data []byte, at int64) (int, error) {
	f[at] = append(f[at][:0], data...)
	return len(data), nil
}

func (f memoryFile) empty(int64) { clear(f) }

func (f memoryFile) Close() error {
	clear(f)
	return nil
}
