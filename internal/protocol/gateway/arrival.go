package gateway

import (
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A call adds this region's times to its session's past. If a cut then kept the rest of
// that past from arriving, no region would have all of it, and the session could go on
// nowhere until the network healed. Nobody can tell in time whether a cut has begun, so a
// session that has moved is served only once its past has arrived. Until then it can go
// back.
//
// A write waits until every shard has its past, as replica/arrival.go explains. So does a session's
// first read in the region, but only for a part of its time unless a cut seems to have begun. Other
// reads wait only at their replicas; see requestFor.

// floorWait is that part. A stream that has stopped is Late by then, unless its link is unsteady.
const floorWait = 40 * ms

func (c *get) admit(g *Gateway) (final bool, err error) { //nolint:unparam // every command has this signature
	op := c.Op
	if _, held := errors.AsType[notArrivedError](op.heldFor); held {
		op.floorWaited = g.env.Mono - op.since - op.Waited
	}
	past, arrives := g.pastOfNewcomer(&op.Token)
	// A call that queues may outlast its deadline, and must not have waited twice for its token.
	if !arrives || op.Plain || g.Queueing() > 0 || g.env.Tuning.Has(nodeview.OverlookCuts) {
		return false, nil
	}
	hearing, _ := g.hearingOf(&past, g.env.Floor())
	early := g.env.Mono < min(op.since, op.deadline-nodeview.ReadWait)+floorWait
	if hearing == nodeview.Unheard || hearing == nodeview.Heard && !early {
		return false, nil
	}
	r, _ := g.env.Awaits(&past, g.local.Horizon)
	g.awaitFloor(r, past[r])
	return false, g.notArrived(r)
}

// pastOfNewcomer returns the times of a session that has yet to call here, for the regions that it has
// been in, and reports whether the floor is short of them. A floor that is far behind does not count.
func (g *Gateway) pastOfNewcomer(t *token.Token) (past stamp.Vector, beyond bool) {
	if t.Visited == 0 || t.Visited&(1<<g.home) != 0 {
		return past, false
	}
	past = t.Past()
	for r, floor := range g.env.Floor() {
		if t.Visited&(1<<r) == 0 || past[r] > floor+nodeview.MaxHold {
			past[r] = 0
		}
	}
	_, beyond = g.env.Awaits(&past, g.local.Horizon)
	return past, beyond
}

// cutTrails is about the most by which the regional cut is behind the streams.
const cutTrails = 5 * nodeview.IdleBeat

// awaitArrival is admitWrite's part in that.
func (g *Gateway) awaitArrival(op *Op, past *stamp.Vector) (final bool, err error) {
	r, awaits := g.env.Awaits(past, g.local.Horizon)
	op.request.Write.Homebound = !awaits
	if _, held := errors.AsType[notArrivedError](op.heldFor); held {
		op.TokenWait = g.env.Mono - op.since - op.Waited
	}
	if !awaits {
		return false, nil
	}
	g.awaitFloor(r, past[r])
	if g.homebound(&op.Token) { // it has read where the floor is a little further
		g.queryCut(op)
		return false, errUncovered
	}
	hearing, silent := g.hearingOf(past, g.env.Floor())
	switch {
	case hearing == nodeview.Unheard:
		return true, g.cutOffFrom(silent)
	case g.env.Tuning.Has(nodeview.OverlookCuts), hearing == nodeview.Heard && (op.lacksID() || g.isFar(op)):
		// It goes by its replica's floor. And once it has its version, no wait can make it undo a later write.
		return false, nil
	case hearing == nodeview.Heard:
		op.deadline, err = max(op.deadline, g.env.Mono+g.writeWait(op)), g.notArrived(r)
	default:
		err = g.cutOffFrom(silent)
	}
	due := past[r]
	if g.local.Horizon(r) == 0 { // with no replica, the node sees only the regional cut
		due -= cutTrails
	}
	return g.env.WaitsInVain(r, due, g.env.Mono-op.since, hearing), err
}

// checkStranding turns away the read of a session that left a region just before that fell silent,
// with a past beyond the floor. Its shard may have that past, but it would take on a time of this
// region, and could then write nowhere. One that has a late time already cannot go back in any case.
// One that has called here before may live here, and have that past from a far call.
func (g *Gateway) checkStranding(t *token.Token) error {
	if g.unheard&t.Visited == 0 || t.Visited&(1<<g.home) != 0 {
		return nil
	}
	past, floor := t.Past(), g.env.Floor()
	for r := range stamp.Region(stamp.MaxRegions) {
		if g.unheard&t.Visited&(1<<r) == 0 || past[r] <= floor[r] || past[g.home] > g.env.Cut[r] {
			continue
		}
		if past[r] <= floor[r]+nodeview.MaxHold && past[r] > g.local.Horizon(r) {
			return g.cutOffFrom(r)
		}
	}
	return nil
}

// isFar reports whether a write's keys are kept or homed in other regions.
func (g *Gateway) isFar(op *Op) bool {
	return op.far.homed && op.decidedIn != g.home || g.env.Scopes != nil && len(op.Keys) > 0 && !g.env.Scopes.Of(op.Keys[0]).Has(g.home)
}

func (g *Gateway) awaitFloor(r stamp.Region, t stamp.Time) {
	if g.awaited[r] == 0 || t < g.awaited[r] {
		g.awaited[r] = t
	}
}

// takeArrivals reports whether an Op that waits may now begin.
func (g *Gateway) takeArrivals() (some bool) {
	for r, t := range &g.awaited {
		if t != 0 && t <= g.env.Floor()[r] {
			g.awaited[r], some = 0, true
		}
	}
	return some
}

func (g *Gateway) notArrived(r stamp.Region) error { return notArrivedError(g.regionName(r)) }

// notArrivedError names a region, and is as cheap to make as a cutOffError.
type notArrivedError string

func (e notArrivedError) Error() string {
	return fmt.Sprintf("%v the token needs writes from region %s, which have not arrived; nothing was written", ErrTryAgain, string(e))
}

func (notArrivedError) Unwrap() error { return ErrTryAgain }
