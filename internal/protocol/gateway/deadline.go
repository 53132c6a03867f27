package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// deadlines ends the Ops that get no answer in time. Time in queues does not count
// against one that is on its way, since a refusal would only add a retry to those queues.
type deadlines struct {
	// expireAt is when the next Op is due to end, which may be between ticks.
	expireAt stamp.Time
	// lateness is about the most that a tick has been late in recent seconds.
	lateness stamp.Time
}

func (g *Gateway) noteLateness(late stamp.Time) {
	g.lateness = max(min(late, nodeview.ReadWait-leastReadWait), g.lateness-g.lateness/latenessFade)
}

// readWait takes the delays that the node knows of out of a read's time: what it
// has waited already, a round, and how late the deadline may be noticed.
func (g *Gateway) readWait(op *Op) stamp.Time {
	return max(nodeview.ReadWait-op.Waited-g.flushGap-g.lateness, leastReadWait) + op.transferTime()
}

// writeWait adds to a write's time, since none is promised.
func (g *Gateway) writeWait(op *Op) stamp.Time {
	return g.env.Tuning.WriteWait + writeRounds*g.flushGap + op.transferTime()
}

func (op *Op) transferTime() stamp.Time { return stamp.Time(op.transferBytes() / slowBytesPerMicro) }

func (op *Op) transferBytes() int {
	if op.is(reads) { // it may be usual
		return op.Transfer
	}
	return op.Transfer + op.writeBytes
}

// excuse moves deadlines after the node itself was held up, since answers may be waiting
// unread. A read gets one more tick, if that is within its 100 ms. One that has missed
// those anyway gets longer, once: a late answer is better than a late refusal.
func (g *Gateway) excuse(late stamp.Time) {
	for _, op := range g.ops {
		switch {
		case op == nil:
		case op.is(writes):
			op.deadline += min(late, g.env.Mono-op.since)
		case g.env.Mono < op.deadline:
		case g.env.Mono-op.since <= readLimit:
			op.deadline = min(g.env.Mono+g.env.Tuning.Heartbeat, op.since+nodeview.ReadWait)
		case !op.excused:
			op.deadline, op.excused = g.env.Mono+leastReadWait/2, true
		}
	}
}

// Expire refuses the Ops whose time is up.
func (g *Gateway) Expire() {
	g.takeOwnReplies()
	g.expireAt = stamp.Never
	for _, op := range g.ops {
		switch {
		case op == nil:
		case g.env.Mono >= op.deadline && g.env.Mono >= op.runsUntil && !g.isOnItsWay(op) && !g.mayYetBeConfirmed(op):
			for i := range op.parts {
				g.noteOutage(op, &op.parts[i])
			}
			g.refuse(op, g.timeout(op))
		default:
			g.expireAt = min(g.expireAt, max(op.deadline, g.env.Mono+expireEvery))
		}
	}
}

// refuse ends an Op with a retryable error.
func (g *Gateway) refuse(op *Op, err error) {
	g.counts.Refusals++
	if g.waitedForToken(op) {
		op.TokenWait = max(op.TokenWait, min(g.env.Mono-op.since-op.Waited, nodeview.ReadWait))
	}
	g.finish(op, err)
}

// waitedForToken reports whether an Op that got no answer needs writes that the region
// lacks, or is a read that a replica in touch kept waiting.
func (g *Gateway) waitedForToken(op *Op) bool {
	past := op.Token.Past()
	_, behind := g.laggard(&past)
	return behind && !op.MayHaveWritten() || slices.ContainsFunc(op.parts, func(p part) bool { return !p.done && p.waitEnds != 0 })
}

// isOnItsWay reports whether an Op that is past its deadline may be held up only by
// queues: each open part is with a replica, and has yet to be overdue at all three.
//
// A write without an ID gets no such time until its version is fixed, since it must
// not undo what its client writes after giving up.
func (g *Gateway) isOnItsWay(op *Op) bool {
	limit := op.deadline
	if !op.is(writes) { // the node's own delays were taken out of its time
		limit = max(limit, op.since+nodeview.ReadWait+op.transferTime())
	}
	unversioned := op.lacksID() && op.request.Verb != wire.Write
	if !op.started || unversioned || g.env.Mono >= limit+g.timeForQueues() {
		return false
	}
	return !slices.ContainsFunc(op.parts, func(p part) bool {
		return !p.done && (p.to == nil || p.exhausted || p.waitEnds != 0 && g.env.Mono >= p.waitEnds-op.floorWaited)
	})
}

func (g *Gateway) timeForQueues() stamp.Time { return min(queueStages*g.Queueing(), maxQueueing) }

// mayYetBeConfirmed reports whether a write that is past its deadline is with a group that is
// only late: two of its replicas have yet to count as out. No time is promised for a write, and
// its client would only send it to the same group again.
//
// One without an ID gets no such time, since it holds up the plain commands behind it.
func (g *Gateway) mayYetBeConfirmed(op *Op) bool {
	if !op.started || !op.is(writes) || op.request.Verb != wire.Write || op.ID == (stamp.Version{}) || g.waiting >= crowdInVain {
		return false
	}
	return !slices.ContainsFunc(op.parts, func(p part) bool {
		return !p.done && (p.out == 0 || p.isFar() || !g.hasQuorum(p, g.isInTouch) ||
			g.env.Mono >= op.deadline+nodeview.Silence+2*g.secondLag(p))
	})
}

// timeout returns the refusal of an Op that has run out of time, naming what it waited for.
func (g *Gateway) timeout(op *Op) error {
	if !op.started {
		return cmp.Or(op.heldFor, errStarting)
	}
	if op.request.Verb == wire.Barrier {
		return g.unpolled(op)
	}
	err := errReadLate
	if op.request.Verb == wire.Write {
		err = errUnacked
	} else if r, behind := g.laggard(&op.request.Cut); behind {
		return fmt.Errorf("%w; it waited for writes from region %s", err, g.regionName(r))
	}
	if i := slices.IndexFunc(op.parts, func(p part) bool { return !p.done }); i >= 0 {
		return fmt.Errorf("%w; it waited for shard %d, on %s", err, op.parts[i].shard, g.holderNames(op.parts[i].shard))
	}
	return err
}

// TimedOut reports whether a finished Op was sent to replicas, and got no answer in time.
func (op *Op) TimedOut() bool { return errors.Is(op.Err, errReadLate) || errors.Is(op.Err, errUnacked) }

// Refused reports whether a finished Op ended in ErrTryAgain. That vouches for
// nothing, so a client may see it before the journal has been written.
func (op *Op) Refused() bool { return errors.Is(op.Err, ErrTryAgain) }

// ExpireAt returns when Expire is next due.
func (g *Gateway) ExpireAt() stamp.Time { return g.expireAt }
