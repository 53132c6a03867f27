package wan

import (
	"errors"
	"syscall"
)

// direct is a connection with no delay. Its bytes are not framed, so it can
// offer the socket itself, and a node then works as fast as in production.
type direct struct{ *conn }

// SyscallConn implements syscall.Conn.
func (d direct) SyscallConn() (syscall.RawConn, error) {
	return gated{d.socket, d.conn}, nil
}

// gated keeps the reader from the socket while the link is cut.
type gated struct {
	syscall.RawConn
	c *conn
}

func (g gated) Read(read func(fd uintptr) (done bool)) error {
	g.c.reading.Lock()
	defer g.c.reading.Unlock()
	if len(g.c.held) > 0 {
		return errors.New("wan: an earlier Read left bytes that the socket no longer has")
	}
	for {
		var cut bool
		err := g.RawConn.Read(func(fd uintptr) bool {
			cut = g.c.cutIn()
			return cut || read(fd)
		})
		if err != nil || !cut {
			return err
		}
		if err := g.c.reader.sleepUntil(nextPoll()); err != nil {
			return err
		}
	}
}

// Control is how another goroutine reads in the reader's place.
func (g gated) Control(read func(fd uintptr)) error {
	if g.c.cutIn() {
		return nil
	}
	return g.RawConn.Control(read)
}
