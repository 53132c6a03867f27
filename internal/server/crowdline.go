package server

import (
	"sync/atomic"
	"time"
)

// Go gives each connection that can run a time slice of 10 ms, and reads no socket meanwhile. Behind hundreds
// with much input, each step of a lone call would wait for seconds. So while there is a crowd of those, they
// work in short slices, and before each wait in a line that gives way to all other input.

// crowdLine is that line.
type crowdLine struct {
	vainLine
	// busy counts the connections that have much input in hand.
	busy atomic.Int32
}

// slice is a connection's place among those. Its goroutine owns it.
type slice struct {
	busy bool
	// began is the Server's uptime, and spent is the size of the commands since that was last read.
	began time.Duration
	spent int
}

// beginSlice precedes the work on some input.
func (c *conn) beginSlice(bytes int) {
	if c.slice = (slice{began: c.stopwatch.lap}); bytes >= busyInputBytes {
		if cap(c.args) > maxKeptArgs {
			c.args = nil
		}
		c.giveWay()
	}
}

// spendSlice precedes a command of some size. One that has ended on this goroutine has read the clock.
func (c *conn) spendSlice(cost int) {
	now := c.stopwatch.lap
	if c.slice.spent += cost; c.slice.spent >= busyInputBytes {
		now, c.slice.spent = c.server.uptime(), 0
	}
	if now-c.slice.began >= sliceTime {
		c.slice.began = now
		c.giveWay()
	}
}

func (c *conn) giveWay() {
	l := &c.server.crowd
	if !c.slice.busy {
		c.slice.busy = true
		l.busy.Add(1)
	}
	if l.busy.Load() >= busyCrowd {
		c.runLocalReads()
		c.submit()
		l.await()
		c.lap() // the wait is no command's
		c.slice.began = c.stopwatch.lap
	}
}

func (c *conn) endSlice() {
	if c.slice.busy {
		c.server.crowd.busy.Add(-1)
	}
}
