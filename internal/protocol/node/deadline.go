package node

import (
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// deadlines ends the Ops that get no answer in time.
type deadlines struct {
	// expireAt is when the next Op is due to end, which may be between ticks.
	expireAt stamp.Time
	// lateness is about the most that a tick has been late in recent seconds.
	lateness stamp.Time
}

const (
	readLimit = 100 * ms
	// leastReadWait leaves a rescue time to be answered, whatever the delays.
	leastReadWait = 64 * ms
	// latenessFade is the number of ticks over which lateness is forgotten.
	latenessFade = 256
	// expireEvery bounds how often the Ops are looked through.
	expireEvery = ms
	// writeRounds is how many flushes a forwarded write waits for.
	writeRounds = 4
	// slowBytesPerMicro is the least speed expected of values between nodes.
	slowBytesPerMicro = 10
)

func (n *Node) noteLateness(late stamp.Time) {
	n.lateness = max(min(late, replica.ReadWait-leastReadWait), n.lateness-n.lateness/latenessFade)
}

// readWait takes the delays that the node knows of out of a read's time: what it
// has waited already, a round, and how late the deadline may be noticed.
func (n *Node) readWait(op *Op) stamp.Time {
	return max(replica.ReadWait-op.Waited-n.flushGap-n.lateness, leastReadWait) + op.transferTime()
}

// writeWait adds to a write's time, since none is promised.
func (n *Node) writeWait(op *Op) stamp.Time {
	return n.env.Tuning.WriteWait + writeRounds*n.flushGap + op.transferTime()
}

func (op *Op) transferTime() stamp.Time {
	bytes := len(op.Value) + op.Transfer
	if op.atomic != nil {
		bytes += len(op.atomic.commit)
	}
	return stamp.Time(bytes / slowBytesPerMicro)
}

// excuse moves deadlines after the node itself was held up, since answers may
// be waiting unread. A read gets a tick, if that keeps its promise. One that has
// missed it anyway gets longer, once: a late answer is better than a late refusal.
func (n *Node) excuse(late stamp.Time) {
	for _, op := range n.ops {
		switch {
		case op == nil:
		case op.writes():
			op.deadline += late
		case n.env.Mono < op.deadline:
		case n.env.Mono-op.since <= readLimit:
			op.deadline = min(n.env.Mono+n.env.Tuning.Heartbeat, op.since+replica.ReadWait)
		case !op.excused:
			op.deadline, op.excused = n.env.Mono+rescueAfter, true
		}
	}
}

// expire refuses the Ops whose time is up.
func (n *Node) expire() {
	n.expireAt = stamp.Never
	for _, op := range n.ops {
		switch {
		case op == nil:
		case n.env.Mono >= op.deadline && n.mayYetBeAnswered(op):
			op.deadline = op.fullTime()
			n.expireAt = min(n.expireAt, op.deadline)
		case n.env.Mono >= op.deadline:
			n.env.Counters.Refusals++
			n.finish(op, op.timeout())
		default:
			n.expireAt = min(n.expireAt, max(op.deadline, n.env.Mono+expireEvery))
		}
	}
}

// fullTime is a read's deadline before the node's own delays are taken out of it.
func (op *Op) fullTime() stamp.Time { return op.since + replica.ReadWait + op.transferTime() }

// mayYetBeAnswered reports whether a read is held up only by busy nodes, and has some of
// its full time left. Refusing it early would spare its client no wait, since it needs
// nothing from another region, and the replicas that it waits for are in touch.
func (n *Node) mayYetBeAnswered(op *Op) bool {
	if !op.started || op.writes() || n.env.Mono >= op.fullTime() {
		return false
	}
	remote := op.request.Cut
	remote[n.home] = 0
	return n.env.Cut.Covers(&remote) && !slices.ContainsFunc(op.parts, func(p part) bool { return n.isStranded(&p, op.since) })
}

// isStranded reports whether a part waits for no replica whose group has been heard
// from since a time.
func (n *Node) isStranded(p *part, since stamp.Time) bool {
	switch s := n.replicaOf[p.shard]; {
	case p.done:
		return false
	case p.to == n.self:
		return s == nil || !s.HeardSince(since)
	}
	return p.to == nil || p.to.heardAt <= since
}

func (op *Op) timeout() error {
	switch {
	case !op.started:
		return op.heldFor
	case op.request.Verb == wire.Write:
		return errUnacked
	}
	return errReadLate
}

// TimedOut reports whether a finished Op was sent to replicas, and got no answer in time.
func (op *Op) TimedOut() bool { return errors.Is(op.Err, errReadLate) || errors.Is(op.Err, errUnacked) }

// Refused reports whether a finished Op ended in ErrTryAgain. That vouches for
// nothing, so a client may see it before the journal has been written.
func (op *Op) Refused() bool { return errors.Is(op.Err, ErrTryAgain) }
