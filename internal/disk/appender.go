package disk

import (
	"io"
	"os"

	"github.com/waypoint-cache/waypoint/internal/sysio"
)

// appender is a segment that is being written.
type appender struct {
	*os.File
	fd uintptr
}

func newAppender(f *os.File) appender { return appender{f, f.Fd()} }

// Write leaves whatever the first call did not take, and any error, to os.File.
func (a appender) Write(p []byte) (int, error) {
	n, _ := sysio.Write(a.fd, p)
	if n = max(n, 0); n == len(p) {
		return n, nil
	}
	more, err := a.File.Write(p[n:])
	return n + more, err
}

// Sync also lets the system drop its copy of what is now on disk. The journal is
// read only at a start, and would otherwise fill the page cache.
func (a appender) Sync() error {
	size, err := a.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return sysio.Sync(a.File, size-size%uncacheStep)
}

// uncacheStep keeps the pages that are still being filled.
const uncacheStep = 1 << 20
