package recovery

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Gate is a replica's record of what its shard may lack, in any region. It answers one question
// for reads and writes; see Check. Nothing is on record until a group has started from its disks.
type Gate struct {
	ledger *Ledger
	view   *nodeview.View
	home   stamp.Region
	// regions are those that hold the shard.
	regions topology.RegionSet
	// watermark and horizon are the replica's. The Gate only reads them.
	watermark, horizon *stamp.Vector

	// latest has each region's last loss, and lossy a bit for each that may have one.
	latest [stamp.MaxRegions]wire.Loss
	lossy  uint8
	refusals
	counterparts [stamp.MaxRegions]counterpart

	// Doubts are those of the replica's own group.
	Doubts Doubts
	// Audited is for wire.Answer.Audited. It is true of the peers too, so it outlasts a purge.
	Audited stamp.Time
	// Bar is the replica's. A group of another region asks for one just before it records a loss that hides values.
	Bar stamp.Time
	// Unsaved says that the replica's wire.History has changed since it was last journalled.
	Unsaved bool
}

// NewGate returns that of a replica whose shard is held by some regions.
func NewGate(ledger *Ledger, regions topology.RegionSet, watermark, horizon *stamp.Vector) *Gate {
	return &Gate{ledger: ledger, view: ledger.view, home: ledger.view.Self.Region(), regions: regions, watermark: watermark, horizon: horizon}
}

// Forget is for a replica that drops all its data.
func (g *Gate) Forget() {
	g.Unsaved, g.Doubts, g.refusals = true, Doubts{}, refusals{}
	clear(g.latest[:])
	g.ForgetCounterparts()
}

// Verdict says what to do with a request.
type Verdict uint8

// The Verdicts.
const (
	// Serve means that the shard has all of the token's past, or will have.
	Serve Verdict = iota
	// Elsewhere means that this replica cannot tell. Another may, or this one later.
	Elsewhere
	// Lost means that the token may have seen a write that no longer exists.
	Lost
)

// Check judges a request's token. It changes nothing.
func (g *Gate) Check(req *wire.Request) Verdict {
	switch {
	case g.lost(req):
		return Lost
	case g.doubted(req), g.readsBeforeLoss(req):
		return Elsewhere
	}
	return Serve
}

// Untroubled reports whether Check serves every write of an era whose key has lost nothing in a former scope,
// and NoteDependent has nothing to note of one.
func (g *Gate) Untroubled(era stamp.Time) bool {
	restarts := &g.ledger.Restarts
	return g.lossy|g.refusing|g.view.Sealed == 0 && !g.Doubts.Impugned && !g.Doubts.Provisional && !g.Doubts.Auditing() &&
		restarts.Destroyed.regions == 0 && era >= restarts.Restarts.Last()
}

// LimitSnapshot lowers how far a snapshot at cut claims to hold, so that no client joins
// it with one that shows what this shard lacks.
func (g *Gate) LimitSnapshot(cut, until *stamp.Vector) {
	g.stopBeforeLosses(cut, until)
	g.stopBeforeDoubts(cut, until)
}

// liveRemotes yields the other regions that hold the shard.
func (g *Gate) liveRemotes(yield func(stamp.Region) bool) {
	for r := range g.view.Map.LiveIn(g.regions) {
		if r != g.home && !yield(r) {
			return
		}
	}
}
