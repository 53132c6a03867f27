package client

import "time"

// A connection gives its server about windowSpan of work at most. The rest waits here, where a call
// that has been given up, or answered by another server, costs nothing more. In the sockets it would
// be carried out for nobody, ahead of those that are still wanted.
//
// The oldest call goes first, so that none times out if all can be served. But while callers are giving
// up, the newest does, since the oldest would be answered too late as well.
//
// Calls that the server has put off do not count, since they wait for something other than it.

// window is guarded by its connection's lock.
type window struct {
	backlog []*call
	// taken counts the commands that have left the line since countedAt, and takenBefore those of the span before.
	taken, takenBefore int
	countedAt          instant
	hurriedUntil       instant // until when the newest go first
}

func (c *conn) span() time.Duration { return windowSpan + c.server.distance.Load() }

// hasRoom reports whether another command may join the line.
func (c *conn) hasRoom(now instant) bool {
	over := len(c.queue) - c.next - minWindow
	return over < 0 || over < max(c.taken, c.takenBefore) && now-c.countedAt < 2*c.span()
}

// leftLine takes note of a command that the server has answered or put off, and lets others take its place.
func (c *conn) leftLine(left *call, now instant) {
	if passed := now - c.countedAt; passed > windowSpan && passed > c.span() {
		c.taken, c.takenBefore, c.countedAt = 0, c.taken, now
		if passed > 2*c.span() {
			c.takenBefore = 0
		}
	}
	if c.taken++; len(c.backlog) == 0 {
		return
	}
	if left != &c.probe && left.settled.Load() {
		c.hurriedUntil = now + windowSpan
	}
	for len(c.backlog) > 0 && len(c.out) < maxKeptBytes && c.hasRoom(now) {
		cmd, last := c.backlog[0], len(c.backlog)-1
		if now < c.hurriedUntil && !cmd.settled.Load() {
			cmd, c.backlog[last], c.backlog = c.backlog[last], nil, c.backlog[:last]
		} else {
			c.backlog[0], c.backlog = nil, c.backlog[1:]
		}
		if cmd.settled.Load() {
			c.hurriedUntil = now + windowSpan
		} else {
			c.joinLine(cmd)
		}
	}
}
