//go:build !linux

package wan

import (
	"io"
	"slices"
	"syscall"
)

func newArrivals(c *conn) io.Reader { return c.Conn }

// writeSome writes as much of head and then body as the socket takes at once.
func writeSome(fd uintptr, head, body []byte) (int, error) {
	n, err := syscall.Write(int(fd), slices.Concat(head, body))
	return max(n, 0), err
}
