package server

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// writeOrder is what keeps a connection's writes in their places among others. A write with an
// ID must not lose in silence to a plain one ahead of it. And a plain one that has waited behind
// reads must not undo what its client, having given up, wrote on another connection.
type writeOrder struct {
	// wroteUpTo covers the versions of the connection's plain writes.
	wroteUpTo stamp.Time
	// queued is how long its input may have waited behind plain reads, or a write that yielded, timed out or went to another region.
	queued time.Duration
	// yielded says that it was such a write. That wait follows a stall, so it counts however short.
	yielded bool
	// decides says that it has begun a WP.DO without an ID since it last waited for room.
	decides bool
	// counted is what is left of the bytes that had arrived when they were last counted. Later
	// ones have waited for no more than sinceCount, unless those had filled the socket.
	counted    int
	sinceCount time.Duration
	filled     bool
	// own has the times of the versions that it has written while the input may have waited,
	// in order, and earlier covers the rest.
	own     []stamp.Time
	earlier stamp.Time
	// arrivedBy is as in a gateway.Op, and dated says that it is of the input in hand.
	arrivedBy stamp.Time
	dated     bool
	// readAt is when its last read ended, by the same clock. Reading says that one with a token has begun since.
	readAt  stamp.Time
	reading bool
	// beats and line are as in a gateway.Op.
	beats stamp.Time
	line  gateway.Line
}

// describeWait tells the node how a plain write may have waited.
func (c *plainSession) describeWait(r *request) {
	if r.onlyReads() {
		return
	}
	if gap := c.arrival.gap; gap.to != 0 {
		r.Gap = gateway.Gap{Ago: stamp.Span(c.server.uptime() - gap.from), After: gap.after, Before: gap.before}
	}
	o := &c.order
	r.Follows, r.Own, r.ArrivedBy = o.earlier, o.own, c.arrivedBy()
	r.Beats, r.Line, r.BehindRead = cmp.Or(o.beats, c.session.Now), &o.line, o.readAt > r.ArrivedBy
	if o.queued > maxStall || o.yielded {
		r.Queued = stamp.Span(o.queued)
	}
}

// arrivedBy dates the input in hand, for a write without an ID.
func (c *plainSession) arrivedBy() stamp.Time {
	o := &c.order
	if !o.dated {
		o.arrivedBy, o.dated = max(o.arrivedBy, c.host.MonoAgo(c.sock.InputAge())), true
	}
	return o.arrivedBy
}

// beatenAfter returns what the write that follows a step must beat, or zero for all of its session's time.
func beatenAfter(step []*request) (beats stamp.Time) {
	for _, r := range step {
		if r.onlyReads() || r.ReadsToo() {
			return 0
		}
		beats = max(beats, r.Beats, r.Version().Time)
	}
	return beats
}

// noteReads is for when all the connection's commands have ended.
func (c *plainSession) noteReads() {
	if o := &c.order; o.reading {
		o.readAt, o.reading = c.host.MonoAgo(0), false
	}
}

// noteStep takes one that has ended.
func (c *plainSession) noteStep(step []*request, took time.Duration) {
	o, gap := &c.order, &c.arrival.gap
	from := len(o.own)
	o.beats = beatenAfter(step)
	o.reading = o.reading || o.beats == 0
	for _, r := range step {
		if r.mayStand() && r.Version().Time != 0 { // an expiry that changed nothing has none
			at := r.Version().Time
			o.wroteUpTo, o.own, gap.before = max(o.wroteUpTo, at), append(o.own, at), min(gap.before, at)
		}
	}
	if len(o.own) == from || slices.ContainsFunc(step, (*request).timedOut) || slices.ContainsFunc(step, (*request).wentAfar) {
		o.queued, o.sinceCount = o.queued+took, o.sinceCount+took
	}
	if slices.ContainsFunc(step, (*request).Yielded) {
		waited := (c.host.MonoAgo(0) - o.arrivedBy).Duration()
		o.queued, o.sinceCount, o.yielded = max(o.queued, waited), max(o.sinceCount, waited), true
	}
	slices.Sort(o.own[from:])
	if len(o.own) > maxOwnVersions {
		o.forgetOwn()
	}
}

// timedOut leaves out a write that was refused for another's write of its key.
func (r *request) timedOut() bool {
	return errors.Is(r.Err, gateway.ErrTryAgain) && !r.Yielded() && !r.Overtaken()
}

func (r *request) wentAfar() bool { return r.Far }

// awaitRoom is makeRoom. Decisions without IDs can keep a window full for seconds, so that wait counts against the next.
func (c *plainSession) awaitRoom() {
	o, since := &c.order, c.stopwatch.lap
	if c.makeRoom(); o.decides {
		took := c.stopwatch.lap - since
		o.queued, o.sinceCount, o.decides = o.queued+took, o.sinceCount+took, false
	}
}

func (r *request) onlyReads() bool { return !r.lacksID() && r.Kind != gateway.Outbid }

// beginQueue precedes a piece of input, of so many bytes.
func (c *plainSession) beginQueue(bytes int) {
	o := &c.order
	if o.dated = false; o.counted <= 0 {
		o.counted, o.sinceCount = bytes, 0
		if c.sock.LeftInput() {
			o.counted += c.sock.Unread()
		}
		o.filled = o.counted >= fullSocket
	}
}

// endQueue follows it, once some bytes were used. A short wait is not worth a look at the socket.
func (c *plainSession) endQueue(used int) {
	o := &c.order
	if o.counted -= used; o.counted <= 0 || !c.sock.LeftInput() {
		o.counted = 0
		if !o.filled || o.sinceCount < slowSocket {
			o.yielded = o.yielded && o.sinceCount >= min(o.queued, briefWait)
			o.queued = min(o.queued, o.sinceCount)
		}
	}
	if o.queued < briefWait && !c.sock.LeftInput() || o.queued > 0 && c.sock.Exhausted() {
		o.queued, o.yielded = 0, false
		o.forgetOwn()
	}
}

func (o *writeOrder) forgetOwn() { o.own, o.earlier = nil, o.wroteUpTo }

const (
	// slowSocket is how long the reads in a full socket must take, for its sender to have been held up.
	slowSocket = maxStall / 4
	// maxOwnVersions bounds the memory of a connection that never catches up.
	maxOwnVersions = 1 << 14
)
