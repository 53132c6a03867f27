package wal

import (
	"bufio"
	"io"
	"os"

	"github.com/waypoint-cache/waypoint/internal/transport/sysio"
)

// file is a segment that is open for writing.
type file interface {
	Write([]byte) (int, error)
	// Commit makes what was written outlive the process.
	Commit() error
	Sync() error
	Close() error
}

// appender writes each batch to the page cache, with one system call as a rule.
//
// Write and Commit must not be called concurrently with each other or Close.
type appender struct {
	file   *os.File
	buffer *bufio.Writer
	// uncached is how much of the file the system has been told to drop.
	uncached int64
}

// maxCopyBytes is where copying a batch costs more than two further system calls.
const maxCopyBytes = 128 << 10

// openSegment opens a segment to append to it, with extra flags for os.OpenFile.
func (j *Journal) openSegment(number uint64, flags int) (file, error) {
	f, err := os.OpenFile(j.path(segmentName(number)), os.O_WRONLY|os.O_APPEND|flags, fileMode)
	if err != nil {
		return nil, err
	}
	return &appender{file: f, buffer: bufio.NewWriterSize(rawFile{f, f.Fd()}, maxCopyBytes)}, nil
}

func (a *appender) Write(p []byte) (int, error) { return a.buffer.Write(p) }

func (a *appender) Commit() error { return a.buffer.Flush() }

// Sync also lets the system drop its copy of what is now on disk. The journal is
// read only at a start, and would otherwise fill the page cache.
func (a *appender) Sync() error {
	size, err := a.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	const step = 1 << 20 // keeps the pages that are still being filled
	full := size - size%step
	if full == a.uncached {
		return sysio.Sync(a.file, 0)
	}
	a.uncached = full
	return sysio.Sync(a.file, full)
}

func (a *appender) Close() error { return a.file.Close() }

type rawFile struct {
	*os.File
	fd uintptr
}

// Write leaves whatever the first call did not take, and any error, to os.File.
func (f rawFile) Write(p []byte) (int, error) {
	n, _ := sysio.Write(f.fd, p)
	if n = max(n, 0); n == len(p) {
		return n, nil
	}
	more, err := f.File.Write(p[n:])
	return n + more, err
}
