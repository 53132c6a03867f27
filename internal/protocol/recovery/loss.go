package recovery

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// What a shard answers once one of its groups, in any region, has lost writes.
//
// Nobody knows which keys those had. Other shards keep the writes that depend on
// them, so any session that is past the recovered watermark may have a lost write in
// its past. One that began before the loss may have seen that write, and gets LOST.
// Every value from before the group stopped is dropped, unless it is known to have kept
// all the writes that anyone was told of. Later sessions then get a miss, and all
// earlier ones LOST, since the value may be in their past.

// lost reports whether the token may have seen a write that no longer exists.
func (g *Gate) lost(req *wire.Request) bool {
	for r := range topology.RegionsIn(g.lossy) {
		// LOST ends a session, so it is not given for a loss that may yet be withdrawn.
		settled := r != g.home || !g.Doubts.Provisional
		if settled && g.inLoss(req, r) {
			return true
		}
	}
	if g.doubtedForGood(req) || lostInFormerScope(g.view, req) {
		return true
	}
	// A gap may have lifted a snapshot's view past a final time.
	return g.view.Exceeded(TokenCut(req)) || req.Verb == wire.Write && g.ledger.Restarts.Destroyed.MayPrecede(req)
}

// lostInFormerScope reports whether the token may have seen a lost write in a shard that one of
// its keys has since left.
func lostInFormerScope(view *nodeview.View, req *wire.Request) bool {
	if view.Scopes == nil {
		return false
	}
	for i := range view.Scopes.Losses {
		loss := &view.Scopes.Losses[i]
		if !slices.ContainsFunc(req.Keys, loss.Covers) {
			continue
		}
		// New sessions get the node's era, even if that has yet to reach the loss.
		older := req.Era < min(loss.At, view.Era) && req.Cut != (stamp.Vector{})
		refused := loss.Refuses(*TokenCut(req)) || loss.Refuses(req.Before) || slices.ContainsFunc(req.Dropped, loss.Refuses)
		if older || refused || req.Visited&uint8(loss.Gone) != 0 {
			return true
		}
		for r, narrow := range loss.Narrow {
			if req.Era < min(narrow.At, view.Era) && mayHaveSeen(req, stamp.Region(r), narrow) {
				return true
			}
		}
	}
	return false
}

// LeftLoss returns what a prefix must take along if it leaves the shard. An audit may yet shorten
// the last outage, and no record of that could be taken back.
func (g *Gate) LeftLoss() *topology.LeftLoss {
	left := &topology.LeftLoss{}
	for r := range topology.RegionsIn(g.lossy) {
		loss := g.Loss(r)
		// Until every node has spoken, one may yet tell of a dependent; see HideForDependents.
		if narrow := narrowed(loss); narrow.At != 0 && g.view.AllHaveSpoken(loss.At) {
			left.At, left.Narrow[r] = max(left.At, loss.Hides), narrow
		} else {
			left.At = max(left.At, loss.At)
		}
	}
	if times := g.Doubts.Outages; len(times) > 0 && g.view.AllHaveSpoken(times[len(times)-1].To) {
		left.Outages[g.home] = times
	} else if len(times) > 0 {
		left.Outages[g.home] = times[:len(times)-1]
	}
	for r := range topology.RegionsIn(g.refusing & g.view.Retired) {
		if times := g.outlivedOutages(r); len(times) > 0 {
			left.Outages[r] = times
		}
	}
	return left
}

// inLoss reports whether the token may have seen a write that region r's group lost.
func (g *Gate) inLoss(req *wire.Request, r stamp.Region) bool {
	loss := g.Loss(r)
	if req.Era >= loss.At {
		return false
	}
	if req.Era < loss.Hides && req.Cut != (stamp.Vector{}) {
		return true
	}
	t := tokenTime(req, r)
	if loss.Until != 0 {
		window := stamp.Intervals{{From: loss.Recovered, To: loss.Until}}
		// A token keeps its times apart across one restart. After another, none speaks for it.
		forgot := req.Before[r] > loss.Until && (req.Restart == 0 || req.Restart > loss.At)
		return window.Has(t) || window.Has(req.Before[r]) || forgot
	}
	if narrow := narrowed(loss); narrow.At != 0 {
		return mayHaveSeen(req, r, narrow)
	}
	return max(req.Cut[r], req.Before[r]) > loss.Recovered // the rest of a snapshot may show a dependent
}

// narrowed returns zero unless a dependency check was held since the lost epoch began.
func narrowed(loss *wire.Loss) topology.NarrowLoss {
	if loss.Until != 0 || loss.Epoch == 0 || uint64(loss.Destroyed.To) <= loss.Epoch {
		return topology.NarrowLoss{}
	}
	return topology.NarrowLoss{At: loss.At, Recovered: loss.Recovered, End: loss.Destroyed.To}
}

// mayHaveSeen is inLoss, for a session of an earlier era.
func mayHaveSeen(req *wire.Request, r stamp.Region, loss topology.NarrowLoss) bool {
	t := tokenTime(req, r)
	if req.Restart >= loss.End && t > loss.At {
		// Nothing depends on the destroyed writes, so a token that has heard of a restart
		// since then had seen them by that restart, or never. Its later times are new.
		t = 0
	}
	return max(t, req.Before[r]) > loss.Recovered
}

// LastLoss returns the time below which the shard's losses hide values, or zero. Lost
// writes have earlier versions, and those that the shard takes now later ones.
func (g *Gate) LastLoss() (at stamp.Time) {
	for r := range topology.RegionsIn(g.lossy) {
		at = max(at, g.Loss(r).HidesBelow())
	}
	return at
}

// MayBeReplaced reports whether a lost write may have replaced a record.
func (g *Gate) MayBeReplaced(record *mvcc.Record) bool {
	return mvcc.Predates(record, g.LastLoss())
}

// stopBeforeLosses keeps a snapshot at cut from claiming to hold beyond a recovered
// watermark that it has not passed.
func (g *Gate) stopBeforeLosses(cut, until *stamp.Vector) {
	for r := range topology.RegionsIn(g.lossy) {
		if recovered := g.Loss(r).Recovered; cut[r] <= recovered {
			until[r] = min(until[r], recovered)
		}
	}
}

// AboveLosses returns the version that a fill must beat after a miss that found v.
func (g *Gate) AboveLosses(v stamp.Version) stamp.Version {
	if at := g.LastLoss(); v.Time < at && v != mvcc.MissOfDecided {
		return stamp.Version{Time: at}
	}
	return v
}

// HideForDependents hides what destroyed writes may have replaced, once a write is known
// to depend on one. All replicas of the shard come to the same, from the same records.
func (g *Gate) HideForDependents() {
	for r := range topology.RegionsIn(g.lossy) {
		if loss := g.Loss(r); loss.Destroyed.To != 0 {
			if hides := min(loss.At, g.ledger.Restarts.HiddenBy(r, loss.Destroyed)); hides > loss.Hides {
				loss.Hides, loss.Spares = hides, 0
			}
		}
	}
}

// Loss returns the last of region r's group, which the caller must not change.
func (g *Gate) Loss(r stamp.Region) *wire.Loss { return &g.latest[r] }

// Lossy has a bit for each region that may have a loss on record.
func (g *Gate) Lossy() uint8 { return g.lossy }

// NoteLoss records a further loss of region r's group, and raises the node's era.
func (g *Gate) NoteLoss(r stamp.Region, loss wire.Loss) {
	g.latest[r], g.lossy, g.view.Era = loss, g.lossy|1<<r, max(g.view.Era, loss.At)
	g.HideForDependents()
}

// MayPredateLoss reports whether a write is older than the loss that began its session's
// era, and the replica has yet to hear whether that was this shard's. The write would be
// hidden from its own session then. A fill is not; see mvcc.DateFill.
func (g *Gate) MayPredateLoss(req *wire.Request, born stamp.Time) bool {
	if born >= req.Era || req.Era > g.view.Now || req.Write.Record.Flags&mvcc.Filled != 0 {
		return false
	}
	for r := range g.liveRemotes {
		if g.watermark[r] < req.Era {
			return true
		}
	}
	return false
}

// InLiveLog reports whether e was logged after its region's last loss, and so reaches
// every replica anyway. Those that salvage would otherwise repeat each other's repeats.
func (g *Gate) InLiveLog(e *mvcc.Entry) bool {
	return e.Coordinator != 0 && e.From > g.Loss(e.Origin).At
}
