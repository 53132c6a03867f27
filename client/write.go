package client

import (
	"net"
	"runtime"
	"time"
)

// While the server has minInHand of a connection's commands to work on, writes
// come half a round trip apart, within these bounds. Each one costs the server
// a wake-up and a round of replication, however little it carries.
const (
	minInHand = 4
	minGap    = 300 * time.Microsecond
	maxGap    = 2 * time.Millisecond
)

// maxKeptBytes is the largest write buffer that is used again.
const maxKeptBytes = 1 << 20

// outgoing is what a connection has yet to write. The connection's lock guards it.
type outgoing struct {
	out    []byte
	unsent int     // the commands in out
	dueAt  instant // when the gap after the last write ends
	writer writerState
}

type writerState uint8

const (
	writerIdle    writerState = iota // waits for a command
	writerHolding                    // waits out the gap
	writerAwake                      // will look at out by itself
)

func (c *conn) mustHold(now instant) bool {
	return now < c.dueAt && len(c.queue)-c.next+len(c.later)-c.unsent >= minInHand
}

// wakeIfDue lets callers and replies end a hold, since an idle Go runtime fires
// timers up to a millisecond late. It needs c.mu.
func (c *conn) wakeIfDue(now instant) {
	if c.writer == writerIdle && len(c.out) > 0 || c.writer == writerHolding && !c.mustHold(now) {
		c.writer = writerAwake
		signal(c.wake)
	}
}

// nextWrite swaps spare for the bytes to write now. If there are none, it says
// how long they are held, or zero if nothing waits.
func (c *conn) nextWrite(spare []byte) (buf []byte, hold time.Duration) {
	now := c.server.client.clock.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case len(c.out) == 0:
		c.writer = writerIdle
		return spare, 0
	case c.mustHold(now):
		c.writer = writerHolding
		return spare, c.dueAt - now
	}
	buf, c.outgoing = c.out, outgoing{out: spare, dueAt: now + min(max(c.server.rtt.Load()/2, minGap), maxGap), writer: writerAwake}
	return buf, 0
}

func (c *conn) writeLoop(socket net.Conn) error {
	var buf []byte
	pause := time.NewTimer(maxGap)
	defer pause.Stop()
	for {
		var hold time.Duration
		if buf, hold = c.nextWrite(buf[:0]); len(buf) > 0 {
			c.server.client.counters.flushes.Add(1)
			if _, err := socket.Write(buf); err != nil {
				return err
			}
			if cap(buf) > maxKeptBytes {
				buf = nil
			}
			continue
		}
		if hold > 0 {
			pause.Reset(hold)
		}
		select {
		case <-c.wake:
			pause.Stop()
		case <-pause.C:
		case <-c.life.Done():
			return nil
		}
		// Let callers that are ready to run join this write. A busy process
		// then makes few large writes, and an idle one loses nothing.
		runtime.Gosched()
	}
}
