package server

import (
	"slices"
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
	// queued is how long its input has waited behind plain reads, since its last write.
	queued time.Duration
}

// describe tells the node where a plain request stands.
func (o *writeOrder) describe(r *request) {
	if o.queued > maxStall && !r.onlyReads() {
		r.Follows, r.Queued = o.wroteUpTo, stamp.Span(o.queued)
	}
}

// note takes a step that has ended, and the time of the session after it.
func (o *writeOrder) note(step []*request, now stamp.Time, took time.Duration) {
	if slices.ContainsFunc(step, (*request).mayStand) {
		o.wroteUpTo, o.queued = now, 0
	} else {
		o.queued += took
	}
}

func (r *request) onlyReads() bool { return !r.lacksID() && r.Kind != node.Outbid }

// endQueue follows a piece of input. A short wait is not worth a look at the socket.
func (c *plainSession) endQueue() {
	if o := &c.order; o.queued < maxStall/10 && !c.sock.LeftInput() || o.queued > 0 && c.sock.Exhausted() {
		o.queued = 0
	}
}
