package socket

import (
	"net"
	"sync/atomic"
	"testing"
)

// tight is a socket that takes so many bytes at once, and then blocks.
type tight struct {
	net.Conn
	room int
}

func (c *tight) WriteNow(p []byte) int {
	n := min(len(p), c.room)
	c.room -= n
	return n
}

func TestEveryFallOfALargeBacklogIsReported(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	c := New(&tight{near, stepBytes})
	defer c.Abort()
	var reported atomic.Int64
	c.Start(func() { reported.Store(int64(c.Queued())) })

	// The first step leaves at once, and the small rest has to wait.
	const rest = 100
	c.Queue(&Buffer{B: make([]byte, stepBytes+rest)})
	c.Flush()
	if got := reported.Load(); got != rest {
		t.Errorf("the last report was of %d bytes queued; want %d", got, rest)
	}
}
