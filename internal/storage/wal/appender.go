package wal

import (
	"bufio"
	"io"
	"os"

	"github.com/waypoint-cache/waypoint/internal/transport/sysio"
)

// appender is a segment that is being written with no ring before it.
//
// Write and Commit must not be called concurrently with each other or Close.
type appender struct {
	file   *os.File
	buffer *bufio.Writer
}

// maxCopyBytes is where copying a batch costs more than two further system calls.
const maxCopyBytes = 128 << 10

func newAppender(f *os.File) appender {
	return appender{f, bufio.NewWriterSize(rawFile{f, f.Fd()}, maxCopyBytes)}
}

func (a appender) Write(p []byte) (int, error) { return a.buffer.Write(p) }

func (a appender) Commit() error { return a.buffer.Flush() }

func (a appender) Drain() error { return nil }

func (a appender) Sync() error {
	size, err := a.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return syncSegment(a.file, size)
}

func (a appender) Close() error { return a.file.Close() }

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
