package server

import (
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// A cut or a dead group can bring more calls than the node has time to refuse. Go serves
// connections in the order in which their input came, so each step of a sound call would wait
// behind them all. So while the node refuses whole batches, a batch from a connection that is
// getting no answers waits in a line of its own, which gives way to all other input.
// Its calls are then screened, which costs far less than a refusal by the node.
// See journal/decisions/speed/calls-in-vain-give-way.md.

// vainLine is that line. No work is done in it, so a connection that blocks holds up no other.
type vainLine struct {
	// lapsesAt is the Server's uptime until which the line is in use.
	lapsesAt atomic.Int64
	// Waiters queue to fill turn, and the one that has filled it owns the rest.
	turn   chan struct{}
	poller socket.Poller
	// movesUntil is when the line must next give way.
	movesUntil time.Time
}

func (l *vainLine) noteRefusals(calls int, now time.Duration) {
	if calls >= vainCalls {
		l.lapsesAt.Store(int64(now + vainLasts))
	}
}

// await returns in the caller's turn. The line moves for as long as it last gave way, so
// other work slows it but cannot stop it.
func (l *vainLine) await() {
	l.turn <- struct{}{}
	if began := time.Now(); began.After(l.movesUntil) {
		l.poller.Await()
		now := time.Now()
		l.movesUntil = now.Add(min(max(now.Sub(began), minVainRun), maxVainRun))
	}
	<-l.turn
}

// giveWayIfInVain precedes the first command of so many bytes of input.
func (c *pipeline) giveWayIfInVain(name []byte, bytes int) {
	l := &c.server.vain
	if int64(c.stopwatch.lap) >= l.lapsesAt.Load() || c.answered.Swap(false) || bytes < vainBytes {
		return
	}
	if cmd := lookUp(name); cmd != nil && cmd.flags&inRun != 0 && c.host != nil {
		l.await()
		c.screen = c.host.Screen()
	}
}

// noteAnswered says that a WP.* command has succeeded. Any goroutine may call it.
func (c *pipeline) noteAnswered() {
	if !c.answered.Load() {
		c.answered.Store(true)
	}
}
