package wan

import (
	"io"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waking threads is most of what a delayed link costs. So its socket raises no
// events, since a chunk is of no use until it is due, and its system calls,
// which never block, pass the Go scheduler by.

// arrivals reads the socket of a delayed link.
type arrivals struct{ c *conn }

func newArrivals(c *conn) io.Reader {
	_ = c.socket.Control(func(fd uintptr) { wakeAt(fd, maxChunkBytes) })
	return arrivals{c}
}

// wakeAt sets how much input raises an event. If that fails, events only cost time.
func wakeAt(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes)
}

// awaitInput is for a connection that has fallen idle, as most between regions are.
func (a arrivals) awaitInput() error {
	waited := false
	return a.c.socket.Read(func(fd uintptr) (done bool) {
		if waited {
			wakeAt(fd, maxChunkBytes)
			return true
		}
		waited = true
		wakeAt(fd, 1)
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		if n, _ := unix.Poll(events, 0); n > 0 {
			wakeAt(fd, maxChunkBytes)
			return true
		}
		return false
	})
}

func (a arrivals) Read(p []byte) (int, error) {
	const idleAfter = 4 // looks that find nothing
	for looks := 1; ; looks++ {
		// Nothing that is sent after this look can be due before the next.
		next := time.Now().Add(a.c.delay)
		var n uintptr
		var errno syscall.Errno
		err := a.c.socket.Read(func(fd uintptr) bool {
			n, _, errno = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
			return true
		})
		switch {
		case err != nil:
			return 0, err
		case errno == 0 && n == 0:
			return 0, io.EOF
		case errno == 0:
			return int(n), nil
		case errno != unix.EAGAIN:
			return 0, errno
		}
		if looks >= idleAfter {
			err = a.awaitInput()
		} else {
			err = a.c.reader.sleepUntil(next)
		}
		if err != nil {
			return 0, err
		}
	}
}

// writeSome writes as much of head and then body as the socket takes at once.
func writeSome(fd uintptr, head, body []byte) (int, error) {
	parts := [2]unix.Iovec{{Base: unsafe.SliceData(head)}, {Base: unsafe.SliceData(body)}}
	parts[0].SetLen(len(head))
	parts[1].SetLen(len(body))
	n, _, errno := unix.RawSyscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&parts)), uintptr(len(parts)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
