package server

import (
	"errors"
	"math"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The node refuses a write without a client's ID if it has paused since that write
// arrived, which may be long before it is read. So each place where input waits
// keeps the node's count of pauses from when it was last seen empty, and a command
// inherits the count from the listener's backlog, through its socket, to its Op.
//
// Input also stands still behind commands that time out, as on a node that is cut
// off. That counts as a pause of the one connection.

// arrival dates a connection's input.
type arrival struct {
	// unread dates what is still in the socket.
	unread atomic.Uint32

	// The connection's goroutine owns the rest. These date the commands being run,
	// the latest read, and an unfinished command, which is zero if there is none.
	inHand, latest, unfinished uint32
	// stalled is how long the input in hand has waited behind commands that timed
	// out, and unreadStalled the same for what is in the socket.
	stalled, unreadStalled time.Duration
}

// tooLate is a count of pauses that no node has.
const tooLate = math.MaxUint32

// stall notes that the connection's input has waited for a command that timed out.
func (c *pipeline) stall(waited time.Duration) {
	a := &c.arrival
	a.stalled += waited
	if !c.sock.Exhausted() {
		a.unreadStalled += waited
	}
	if a.stalled > maxStall {
		a.inHand, a.latest = tooLate, tooLate
	}
	if a.unreadStalled > maxStall {
		a.unread.Store(tooLate)
	}
}

// begin dates the input of a new read.
func (a *arrival) begin() {
	a.latest = a.unread.Load()
	a.inHand, a.stalled = a.latest, a.unreadStalled
	if a.unfinished != 0 {
		a.inHand = a.unfinished
	}
}

// end dates what is left, after some bytes of the input were used.
func (a *arrival) end(used, left int) {
	switch {
	case left == 0:
		a.unfinished = 0
	case used > 0 || a.unfinished == 0:
		a.unfinished = a.latest
	}
}

// renewArrival is for the connection's goroutine, while it handles input.
func (c *pipeline) renewArrival() {
	if pauses := c.server.pauses(); (pauses != c.arrival.unread.Load() || c.arrival.unreadStalled > 0) && c.sock.Exhausted() {
		c.arrival.unreadStalled = 0
		c.arrival.unread.Store(pauses)
	}
}

// renewArrivals looks at the listener and the connections that have no input.
func (s *Server) renewArrivals() {
	pauses := s.pauses()
	s.each(func(c *conn) {
		if c.arrival.unread.Load() != pauses {
			c.sock.IfIdle(func() { c.arrival.unread.Store(pauses) })
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.backlog != nil {
		_ = s.backlog.SetDeadline(time.Now()) // wakes Accept, unless it has ended
	}
}

// pauses returns the node's count, which starts at one.
func (s *Server) pauses() uint32 {
	if h := s.host.Load(); h != nil {
		return h.Pauses()
	}
	return 1
}

// backlog is a listener that dates the connections that wait in it.
type backlog struct {
	*net.TCPListener
	pauses func() uint32
	// arrival dates the latest connection. Accept's goroutine owns it.
	arrival uint32
}

func (b *backlog) Accept() (net.Conn, error) {
	for {
		if pauses := b.pauses(); pauses != b.arrival && b.empty() {
			b.arrival = pauses
		}
		conn, err := b.TCPListener.Accept()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, err
		}
		_ = b.SetDeadline(time.Time{}) // the next Accept fails if this does
	}
}

func (b *backlog) empty() (empty bool) {
	raw, err := b.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) { // fails only for a closed listener
		waiting, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		empty = err == nil && waiting == 0
	})
	return empty
}
