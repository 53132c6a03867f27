package node

import (
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A call adds this region's times to its session's past. If a cut then kept the rest of
// that past from arriving, no region would have all of it, and the session could go on
// nowhere until the network healed. Nobody can tell in time whether a cut has begun, so a
// session that has moved is served only once its past has arrived. Until then it can go
// back.
//
// A read waits for that at its replica; see requestFor. A write waits until every shard has its
// past, as replica/arrival.go explains.

// awaitArrival is admitWrite's part in that.
func (n *entry) awaitArrival(op *Op, past *stamp.Vector) (final bool, err error) {
	r, awaits := n.env.Awaits(past, n.horizon)
	op.request.Homebound = !awaits
	if _, held := errors.AsType[notArrivedError](op.heldFor); held {
		op.TokenWait = n.env.Mono - op.since - op.Waited
	}
	if !awaits {
		return false, nil
	}
	n.awaitFloor(r, past[r])
	if n.homebound(&op.Token) { // it has read where the floor is a little further
		n.queryCut(op)
		return false, errUncovered
	}
	hearing, silent := n.hearingOf(past, n.env.Floor())
	switch {
	case hearing == replica.Unheard:
		return true, n.cutOffFrom(silent)
	case n.env.Tuning.CutGrace != 0, hearing == replica.Heard && (op.lacksID() || n.isFar(op)):
		// It goes by its replica's floor. And once it has its version, no wait can make it undo a later write.
		return false, nil
	case hearing == replica.Heard:
		op.deadline, err = max(op.deadline, n.env.Mono+n.writeWait(op)), n.notArrived(r)
	default:
		err = n.cutOffFrom(silent)
	}
	return n.env.WaitsInVain(r, past[r], n.env.Mono-op.since, hearing), err
}

// checkStranding turns away the read of a session that left a region just before that fell silent,
// with a past beyond the floor. Its shard may have that past, but it would take on a time of this
// region, and could then write nowhere. One that has a late time already cannot go back in any case.
// One that has called here before may live here, and have that past from a far call.
func (n *admission) checkStranding(t *token.Token) error {
	if n.unheard&t.Visited == 0 || t.Visited&(1<<n.home) != 0 {
		return nil
	}
	past, floor := t.Past(), n.env.Floor()
	for r := range stamp.Region(stamp.MaxRegions) {
		if n.unheard&t.Visited&(1<<r) == 0 || past[r] <= floor[r] || past[n.home] > n.env.Cut[r] {
			continue
		}
		if past[r] <= floor[r]+replica.MaxHold && past[r] > n.horizon(r) {
			return n.cutOffFrom(r)
		}
	}
	return nil
}

// isFar reports whether a write's keys are kept in other regions.
func (n *admission) isFar(op *Op) bool {
	return n.env.Scopes != nil && len(op.Keys) > 0 && !n.env.Scopes.Of(op.Keys[0]).Has(n.home)
}

func (n *admission) awaitFloor(r stamp.Region, t stamp.Time) {
	if n.awaited[r] == 0 || t < n.awaited[r] {
		n.awaited[r] = t
	}
}

// takeArrivals reports whether a write that waits may now begin.
func (n *admission) takeArrivals() (some bool) {
	for r, t := range &n.awaited {
		if t != 0 && t <= n.env.Floor()[r] {
			n.awaited[r], some = 0, true
		}
	}
	return some
}

func (n *admission) notArrived(r stamp.Region) error { return notArrivedError(n.regionName(r)) }

// notArrivedError names a region, and is as cheap to make as a cutOffError.
type notArrivedError string

func (e notArrivedError) Error() string {
	return fmt.Sprintf("%v the token needs writes from region %s, which have not arrived; nothing was written", ErrTryAgain, string(e))
}

func (notArrivedError) Unwrap() error { return ErrTryAgain }
