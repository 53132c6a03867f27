package gateway

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A write without an ID that got no answer may take effect at any later time: a delayed one and a
// new one can bring the same bytes at the same moment. But where the node can see that a write has
// waited, it keeps that from undoing what was written meanwhile.

var errOvertaken = fmt.Errorf("%w a key was written while this write waited; nothing was written", ErrTryAgain)

// Overtaken reports whether a write was refused since its key was written while it waited.
func (op *Op) Overtaken() bool { return errors.Is(op.Err, errOvertaken) }

// lateVerdict is what becomes of a write after its first round.
type lateVerdict uint8

const (
	// goOn makes the write, with the date of its arrival if it is late; see late.go.
	goOn lateVerdict = iota
	// giveWay has it wait for a write that hides it; see stall.go.
	giveWay
	turnDown
)

// judgeLate weighs what a round has found against every wait that the Op is known to have had.
func (g *Gateway) judgeLate(d *dated) lateVerdict {
	if g.overtaken(d.Op) {
		return turnDown
	}
	var clashes, undoesTTL bool
	if y := d.yielding; y != nil {
		clashes = slices.ContainsFunc(d.Results, func(r Result) bool {
			return d.anothersSince(&r, y.after) && !g.hides(d, r.outline)
		})
		// A write of one key that is hidden undoes no change of TTL.
		undoesTTL = (len(d.Keys) > 1 || !g.hides(d, d.Results[0].outline)) && d.retimedSince(y.after, nil)
	} else if s, arrived := g.stallOf(d.Op); s != nil {
		since, liesBelow := arrived+leastPatience+s.toClock, g.datedByArrival(d)
		clashes = slices.ContainsFunc(d.Results, func(r Result) bool {
			losesTo := liesBelow && d.mayLieBelow(r.deleted) && r.made() == r.Version
			return !losesTo && d.anothersSince(&r, since) && !g.gaveSinceStall(r.made())
		})
		undoesTTL = d.retimedSince(since, g.gaveSinceStall)
	}
	switch {
	case clashes:
		return giveWay
	case undoesTTL:
		return turnDown
	}
	return goOn
}

// mayLieBelow reports whether a write can be put just before another that was acknowledged. A
// delete has told its client what the key held, so no value can be put before it.
func (op *Op) mayLieBelow(isDelete bool) bool { return !isDelete || op.is(erases) }

// goesOn follows a round of looking. It reports whether that was the last, and otherwise
// has started another, or has held or refused the write.
func (w *write) goesOn(g *Gateway) bool {
	switch verdict := g.judgeLate(&w.dated); {
	case verdict == goOn:
	case verdict == turnDown:
		g.refuse(w.Op, errOvertaken)
		return false
	case w.is(erases) && w.readsToo:
		w.mustYield = true
	default:
		g.yield(w)
		return false
	}
	return g.resolveMarks(&w.look)
}

// overtaken reports whether the first round of a plain write has found one that was made while
// it waited. That may be its own client's, which has given up on it.
func (g *Gateway) overtaken(op *Op) bool {
	came, toClock := op.since+op.Waited, g.env.Now-g.env.Mono
	if op.Queued != 0 && slices.ContainsFunc(op.Results, func(r Result) bool { return op.anothersSince(&r, came-op.Queued+toClock) }) {
		return true
	}
	if op.Queued != 0 && op.retimedSince(came-op.Queued+toClock, nil) {
		return true
	}
	return op.Gap.Ago != 0 && slices.ContainsFunc(op.Results, func(r Result) bool {
		at := op.writtenAt(&r)
		return at > max(op.Gap.After, g.pauses.before(came-op.Gap.Ago)+toClock) && at < op.Gap.Before && !op.owns(at)
	})
}

// guardedSince returns a time before all those from which another's write may count against the Op.
func (g *Gateway) guardedSince(op *Op) stamp.Time {
	came := op.since + op.Waited
	since := min(came-op.Queued, g.pauses.before(came-op.Gap.Ago), g.env.Mono-g.waited(op))
	return since + g.env.Now - g.env.Mono - leastPatience
}

// anothersSince reports whether a key was written after a time, and not by the Op's connection.
func (op *Op) anothersSince(r *Result, since stamp.Time) bool {
	at := op.writtenAt(r)
	return at > max(op.Follows, since) && (r.madeBy == 0 || r.madeBy > since) && !op.owns(at)
}

// writtenAt returns the time of the key's last write that the Op could undo.
func (op *Op) writtenAt(r *Result) stamp.Time {
	if op.buildsOn(r) {
		return r.Version.Time
	}
	return r.made().Time
}

// buildsOn reports whether the Op is a decision that undoes no other, as one that adds to a counter.
func (op *Op) buildsOn(r *Result) bool {
	return op.Kind == Decide && (op.Watch != nil || keycmd.UndoesNothing(op.Value, r.Found))
}

// made returns when the key's last write counts as made. A decided version does not tell.
func (r *Result) made() stamp.Version {
	if r.date == (stamp.Version{}) || r.date.Time < r.Version.Time {
		return r.Version
	}
	return r.date
}

// retimedSince is anothersSince for a change of TTL, which keeps its value's version. A delete
// undoes none: the key is gone in either order. Excused, unless nil, tells which do not count.
func (op *Op) retimedSince(since stamp.Time, excused func(stamp.Version) bool) bool {
	return !op.is(erases) && slices.ContainsFunc(op.Results, func(r Result) bool {
		return (r.date == stamp.Version{} || !op.buildsOn(&r)) && op.anothersSince(&Result{Version: r.retimed}, since) &&
			(excused == nil || !excused(r.retimed))
	})
}
