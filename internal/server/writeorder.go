package server

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// writeOrder is what keeps a connection's writes in their places among others. A write with an
// ID must not lose in silence to a plain one ahead of it. And a plain one that has waited behind
// reads must not undo what its client, having given up, wrote on another connection.
type writeOrder struct {
	// wroteUpTo covers the versions of the connection's plain writes.
	wroteUpTo stamp.Time
	// queued is how long its input may have waited behind plain reads, since its last write.
	queued time.Duration
	// counted is what is left of the bytes that had arrived when they were last counted. Later
	// ones have waited for no more than sinceCount.
	counted    int
	sinceCount time.Duration
}

// describeWait tells the node how a plain write may have waited.
func (c *plainSession) describeWait(r *request) {
	if r.onlyReads() {
		return
	}
	if gap := c.arrival.gap; gap.to != 0 {
		r.Gap = node.Gap{Ago: stamp.Span(c.server.uptime() - gap.from), After: gap.after, Before: gap.before}
	}
	if o := &c.order; o.queued > maxStall {
		r.Follows, r.Queued = o.wroteUpTo, stamp.Span(o.queued)
	}
}

// noteStep takes one that has ended.
func (c *plainSession) noteStep(step []*request, took time.Duration) {
	o, gap := &c.order, &c.arrival.gap
	o.queued, o.sinceCount = o.queued+took, o.sinceCount+took
	for _, r := range step {
		if r.mayStand() {
			o.wroteUpTo, o.queued = max(o.wroteUpTo, r.Version().Time), 0
			gap.before = min(gap.before, r.Version().Time)
		}
	}
}

func (r *request) onlyReads() bool { return !r.lacksID() && r.Kind != node.Outbid }

// beginQueue precedes a piece of input, of so many bytes.
func (c *plainSession) beginQueue(bytes int) {
	if o := &c.order; o.counted <= 0 {
		o.counted, o.sinceCount = bytes, 0
		if c.sock.LeftInput() {
			o.counted += c.sock.Unread()
		}
	}
}

// endQueue follows it, once some bytes were used. A short wait is not worth a look at the socket.
func (c *plainSession) endQueue(used int) {
	o := &c.order
	if o.counted -= used; o.counted <= 0 || !c.sock.LeftInput() {
		o.counted, o.queued = 0, min(o.queued, o.sinceCount)
	}
	if o.queued < briefWait && !c.sock.LeftInput() || o.queued > 0 && c.sock.Exhausted() {
		o.queued = 0
	}
}
