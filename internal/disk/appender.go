package disk

import (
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
