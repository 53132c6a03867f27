// Package nodeview is what a node knows of its cluster: the time, the map, and how far each
// region's writes may be shown. The node keeps it current, and calls only read it.
package nodeview

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/mixed"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Room says how much of the budget for long replies is left.
type Room uint8

// LittleRoom is under half of it, and OverBudget none. Crowding replies would soon keep
// writes out, and with NoRoom they overflow to disk.
const (
	AmpleRoom Room = iota
	LittleRoom
	OverBudget
	Crowding
	NoRoom
)

// View is that knowledge.
type View struct {
	// ReplyRoom is what decisions have left for their long replies.
	ReplyRoom Room
	// ReceiptsFull says that their receipts, however short, take most of the room that data leaves.
	ReceiptsFull bool
	Self         topology.NodeID
	Map          *topology.Map
	// Scopes is the newest table that the node has heard of.
	Scopes *topology.Scopes
	Tuning Tuning
	// Fence is the node's latest poll of every region.
	Fence Fence
	// Mixed has the prefixes whose keys may depend on a value.
	Mixed mixed.Set

	// Now is cluster time, and Mono the monotonic clock that timeouts use.
	Now, Mono stamp.Time
	// TickDueAt is when the last tick was due. Silence is judged as of then, since
	// a node that was itself held up has not read its links yet.
	TickDueAt stamp.Time
	// Queueing is about how long work waits in the region. It is zero with processors to spare.
	Queueing stamp.Time
	// Strain is how late the node's ticks have lately begun.
	Strain stamp.Time

	// Era is the At of the latest loss that the node has heard of, in any shard.
	Era stamp.Time
	// Restart names the last time that a group started from its disks alone. Tokens are told of it.
	Restart stamp.Time
	// Roll has, for each region, a time up to which all its nodes have told what they know.
	Roll stamp.Vector

	// Cut is the regional cut.
	Cut  stamp.Vector
	Hold Hold
	// Trail holds the floor back for this region.
	Trail Trail
	// Retired has a bit for each region that is gone for good.
	Retired uint8
	wire.Seals

	frontiers [stamp.MaxRegions]frontier
}

// TakesDecisions reports whether a key does.
func (v *View) TakesDecisions(key []byte) bool {
	return v.Scopes.IsHomed(key, v.Map) || v.Tuning.Has(OverlookHomes)
}

// Present returns the latest time that a token may have closed or stamped. It allows
// for clocks that differ a little. A later time is waited for, since taking it on
// would put every other session's stamps ahead of the clock too.
func (v *View) Present() stamp.Time { return v.Now + v.Tuning.Heartbeat }

// UnbrokenSince returns the last time at which writes may have been destroyed: a loss, or a
// start from disks, which may have been backups. Only a token with those writes could tell.
func (v *View) UnbrokenSince() stamp.Time { return max(v.Era, v.Restart) }

// AllHaveSpoken reports whether every node of every live region has told what it knows of
// the time up to t; see node/roll.go.
func (v *View) AllHaveSpoken(t stamp.Time) bool {
	for r, rolled := range v.Roll {
		if rolled <= t && v.Map.Live(stamp.Region(r)) {
			return false
		}
	}
	return true
}

// Seal takes on the final times that an aggregator, a ping or the journal gives.
func (v *View) Seal(seals *wire.Seals) {
	v.Sealed |= seals.Sealed &^ (1 << v.Self.Region())
	v.Retired |= v.Sealed
	v.Final.Merge(&seals.Final)
	v.Cut.Merge(&v.Final)
	v.Clamp(&v.Cut)
}

// StalledCut returns the cut for the regions in which it stands still.
func (v *View) StalledCut() (stalled stamp.Vector) {
	for r, t := range v.Cut {
		if t < v.Now-StaleAfter && v.Retired&(1<<r) == 0 {
			stalled[r] = t
		}
	}
	return stalled
}

// Awaits returns a region for which past is beyond the floor.
func (v *View) Awaits(past *stamp.Vector, horizon func(stamp.Region) stamp.Time) (r stamp.Region, awaits bool) {
	for r, floor := range v.Floor() {
		if r := stamp.Region(r); past[r] > floor && r != v.Self.Region() && past[r] > horizon(r) {
			return r, true
		}
	}
	return 0, false
}

// WaitsInVain reports whether a write is to be refused, which has waited so long for the floor to
// reach region r's time t. It gets longer than a read if that time has come to this node, and the
// floor is on its way there.
func (v *View) WaitsInVain(r stamp.Region, t, waited stamp.Time, hearing Hearing) bool {
	f := &v.frontiers[r]
	coming := hearing == Heard && t <= f.at && v.Mono-f.floorRoseAt < SilentAfter
	return waited >= MaxHold || waited >= ReadWait && !coming
}
