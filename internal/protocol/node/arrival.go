package node

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A call adds this region's times to its session's past. If a cut then kept the rest of
// that past from arriving, no region would have all of it, and the session could go on
// nowhere until the network healed. Nobody can tell in time whether a cut has begun, so a
// session that has moved is served only once its past has arrived. Until then it can go
// back.
//
// A read waits for that at its replica; see requestFor. A write waits here.

// awaitsArrival returns a region of which past has writes that nobody in reach is known to hold.
// It passes over those that the write is bound for.
func (n *admission) awaitsArrival(past *stamp.Vector, bound uint8) (r stamp.Region, awaits bool) {
	for r := range stamp.Region(stamp.MaxRegions) {
		if t := past[r]; t > n.env.Cut[r] && r != n.home && bound&(1<<r) == 0 && n.env.Map.Live(r) && !n.arrived(r, t) {
			if n.awaited[r] == 0 || t < n.awaited[r] {
				n.awaited[r] = t
			}
			return r, true
		}
	}
	return 0, false
}

// farRegions has a bit for each region that keeps a write's keys, if this one does not.
func (n *admission) farRegions(op *Op) uint8 {
	if n.env.Scopes == nil || len(op.Keys) == 0 {
		return 0
	}
	if set := n.env.Scopes.Of(op.Keys[0]); !set.Has(n.home) {
		return uint8(set)
	}
	return 0
}

func (n *admission) arrived(r stamp.Region, t stamp.Time) bool {
	n.listen(r)
	return t <= n.covered[r] || n.env.Arrived(r, t) || t <= n.horizon(r)
}

// noteRead spares a write the wait that its session's read has just had. The shard
// of a scope waits only for the scope's regions, so its answer proves nothing.
func (n *admission) noteRead(shard keyspace.Shard, req *wire.Request, reply *wire.Reply) {
	if reply.Outcome == wire.OK && (req.Verb == wire.Read || req.Verb == wire.Snapshot) && n.env.Map.SetOf(shard) == topology.Everywhere {
		n.covered.Merge(&req.Cut)
	}
}

// takeArrivals reports whether a write that waits may now begin.
func (n *admission) takeArrivals() (some bool) {
	for r, t := range &n.awaited {
		if t != 0 && n.arrived(stamp.Region(r), t) {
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
