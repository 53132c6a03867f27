package socket

import "golang.org/x/sys/unix"

// Unacknowledged reports whether TCP holds bytes that the other end has not acknowledged.
func (c *Conn) Unacknowledged() bool {
	bytes := 0
	if c.sys != nil {
		// A socket that cannot say is closed, and its reader will tell.
		_ = c.sys.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return bytes > 0
}
