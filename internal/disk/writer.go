package disk

import (
	"io"
	"os"

	"github.com/waypoint-cache/waypoint/internal/sysio"
)

// file is a segment that is open for writing. Tests put a failing one in its place.
type file interface {
	// Write hands bytes to the system, so that they outlive the process.
	io.WriteCloser
	Sync() error
}

// openSegment opens a segment to append to it, with extra flags for os.OpenFile.
func (j *Journal) openSegment(number uint64, flags int) (file, error) {
	f, err := os.OpenFile(j.path(segmentName(number)), os.O_WRONLY|os.O_APPEND|flags, fileMode)
	if err != nil {
		return nil, err
	}
	return segmentFile{f, f.Fd()}, nil
}

type segmentFile struct {
	*os.File
	fd uintptr
}

// Write leaves whatever the first call did not take, and any error, to os.File.
func (f segmentFile) Write(p []byte) (int, error) {
	n, _ := sysio.Write(f.fd, p)
	if n = max(n, 0); n == len(p) {
		return n, nil
	}
	more, err := f.File.Write(p[n:])
	return n + more, err
}

// Sync also lets the system drop its copy of what is now on disk. The journal is
// read only at a start, and would otherwise fill the page cache.
func (f segmentFile) Sync() error {
	const step = 1 << 20 // keeps the pages that are still being filled
	size, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return sysio.Sync(f.File, size-size%step)
}
