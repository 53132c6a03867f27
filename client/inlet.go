package client

import (
	"net"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
)

// A process that is short of processors runs its goroutines late, and in any order. So before the
// watcher blames a server, it makes sure that the answer is not here already, and that the question has left.

// inlet is a connection's socket, below any TLS. It notes how far its reader has come.
type inlet struct {
	net.Conn
	heard *atomicDuration
	// emptied says that the last read took all that the socket had. It belongs to the reader.
	emptied bool
	// busy says that the reader has bytes in hand. It has dealt with all that came before caughtUp.
	busy     atomic.Bool
	caughtUp atomicDuration
}

func (in *inlet) Read(p []byte) (int, error) {
	if in.emptied {
		in.caughtUp.Store(in.heard.Load())
	}
	in.busy.Store(false)
	n, err := in.Conn.Read(p)
	in.busy.Store(n > 0)
	in.emptied = n < len(p)
	return n, err
}

// hasUnread reports whether bytes have come that the reader has yet to deal with. During the
// handshakes it writes too, so that being busy proves nothing.
func (c *conn) hasUnread() bool {
	in := c.inlet.Load()
	return in != nil && (sysio.HasInput(in.Conn) || in.busy.Load() && c.greeted.Load())
}

// heardUpTo returns the time up to which every answer has reached its call. So that a
// timeout still bounds a call, that is not long before now.
func (c *conn) heardUpTo(now instant) instant {
	if !c.hasUnread() {
		return now
	}
	return max(c.inlet.Load().caughtUp.Load(), now-c.server.client.opts.Timeout/readingShare)
}

// awaitsWriter reports whether the PING is unsent only because the writer has yet to run.
func (c *conn) awaitsWriter() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pingUnsent && !c.writing && c.greeted.Load()
}
