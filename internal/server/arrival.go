package server

import (
	"errors"
	"math"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The node refuses a write without a client's ID if it has paused since that write
// arrived, which may be long before it is read. So each place where input waits
// keeps the node's count of pauses from when it was last seen empty, and a command
// inherits the count from the listener's backlog, through its socket, to its Op.
//
// Input also stands still behind commands that time out, as on a node that is cut
// off. That counts as a pause of the one connection.
//
// A loader may never let its socket be empty. So the bytes that were in it after a pause are
// counted, and what follows them is dated anew. That may still have waited in the sender's
// buffers, so it is refused if its key was written while the input stood still.

// arrival dates a connection's input.
type arrival struct {
	// unread dates what is still in the socket.
	unread atomic.Uint32

	// The connection's goroutine owns the rest. These date the commands being run,
	// the latest read, and an unfinished command, which is zero if there is none.
	inHand, latest, unfinished uint32
	// stalled is how long the input in hand has waited behind commands that timed
	// out, and unreadStalled the same for what is in the socket.
	stalled, unreadStalled timeouts
	// overdue is how many bytes are left of those that had arrived after a pause, and counted
	// the node's count of pauses then, or else zero.
	overdue int
	counted uint32
	// readAt is when input was last read, by the server's uptime, and stoodAt the same for the
	// first of the input in hand that had stood still. Stood is how many bytes of that are used.
	readAt, stoodAt time.Duration
	stood           int
	gap             gap
}

// gap is the last span for which input stood still, while the sender may have some from then.
type gap struct {
	from, to time.Duration
	// after and before are as in node.Gap.
	after, before stamp.Time
	// left is how much more the sender may have, and drained says that the socket is empty.
	left    int
	drained bool
}

const (
	// fullSocket is less than a socket holds before its sender has to keep the rest.
	fullSocket = 32 << 10
	// senderBytes is more than a sender's system keeps, and senderWithin longer than it takes to go on.
	senderBytes  = 16 << 20
	senderWithin = time.Second
)

// briefWait is too short to be a command's timeout.
const briefWait = maxStall / 10

// tooLate is a count of pauses that no node has.
const tooLate = math.MaxUint32

// timeouts is the time that some input has waited behind commands that timed out.
type timeouts struct{ sum, longest time.Duration }

func (t *timeouts) add(waited time.Duration) { t.sum, t.longest = t.sum+waited, max(t.longest, waited) }

// tooLong reports whether the input's writes are refused outright. One timeout of any length is
// not enough, so that a dead shard fails only its own commands. The writes behind it are then
// refused only if their keys were written meanwhile; see writeOrder.queued.
func (t *timeouts) tooLong() bool { return t.sum-t.longest+min(t.longest, maxStall/2) > maxStall }

// stall notes that the connection's input has waited for a command that timed out.
func (c *pipeline) stall(waited time.Duration) {
	a := &c.arrival
	a.stalled.add(waited)
	if waited > briefWait {
		a.counted = 0
	}
	if !c.sock.Exhausted() {
		a.unreadStalled.add(waited)
	}
	if a.stalled.tooLong() {
		a.inHand, a.latest = tooLate, tooLate
	}
	if a.unreadStalled.tooLong() {
		a.unread.Store(tooLate)
	}
}

// beginInput dates the input of a new read.
func (c *pipeline) beginInput() {
	a := &c.arrival
	a.latest = a.unread.Load()
	a.inHand, a.stalled = a.latest, a.unreadStalled
	if a.unfinished != 0 {
		a.inHand = a.unfinished
	}
	a.readAt = c.stopwatch.lap
	if a.gap.left <= 0 || a.gap.drained && a.readAt-a.gap.to > senderWithin {
		a.gap = gap{}
	}
	c.renewArrival()
}

// endInput follows a read, of which some bytes were used and some are left.
func (c *plainSession) endInput(used, left int) {
	a := &c.arrival
	a.end(used, left)
	c.renewArrival()
	a.overdue -= used
	pauses := c.server.pauses()
	switch {
	case a.unread.Load() == pauses:
		a.counted = 0
	case a.counted != pauses:
		a.counted, a.overdue = pauses, left+c.sock.Unread()
	case a.overdue <= 0:
		a.counted, a.unreadStalled = 0, timeouts{}
		a.unread.Store(pauses)
	}
	if a.stood == 0 {
		a.stoodAt = a.readAt
	}
	if a.latest == pauses {
		a.stood = 0
		a.gap.left -= used
	} else if a.stood += used; a.stood >= fullSocket {
		a.gap = gap{from: a.stoodAt, to: c.server.uptime(), after: c.order.wroteUpTo, before: stamp.Never, left: senderBytes}
	}
	a.gap.drained = a.gap.to != 0 && c.sock.Exhausted()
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
	if pauses := c.server.pauses(); (pauses != c.arrival.unread.Load() || c.arrival.unreadStalled.sum > 0) && c.sock.Exhausted() {
		c.arrival.unreadStalled = timeouts{}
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
	if h := s.backend(); h != nil {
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
