// Package readrule is the rule by which a read is answered: which view it takes, which version
// of a key that shows, and what the session then depends on.
//
// The rule needs only a replica's [Standing] and its store's [Versions], and changes neither.
// So the replica applies the same steps as does anybody who can only look at it, with [Read].
package readrule

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Standing is how far a replica had come at one moment.
type Standing struct {
	Home stamp.Region
	Now  stamp.Time
	// Serving says that the replica was active, had caught up and was current.
	Serving bool
	// Watermark is how far the replica has each region's writes, and Horizon how far they have settled.
	Watermark, Horizon stamp.Vector
	// Floor is how far a read looks when its token asks for less.
	Floor stamp.Vector
	Gap   wire.Gap
	Seals wire.Seals

	// Clearance tells the tokens that recovery has nothing against.
	Clearance recovery.Clearance
	// Undoubted are local times that no group of the region refuses.
	Undoubted stamp.Interval
	// HidesBelow is the time before which a lost write may have replaced any value, or zero.
	HidesBelow stamp.Time

	// Stamped has the stamp of the last committed entry in each of the group's logs, if that is still kept.
	Stamped [topology.Replicas]stamp.Time
	// Secure is how far the logs are on all three replicas, or on this one's disk.
	Secure wire.Positions
	// Every reply counts as showing the logs up to Unvetted.
	Unvetted wire.Positions
	// SyncsAlways says that a write's stamp must be on a disk too, before the write is shown.
	SyncsAlways bool

	// Floors are the last two that the horizon is yet to take, the later first.
	Floors [2]stamp.Vector
	// Regions hold the shard, by that Table of scopes. If not all do, its horizon is far behind,
	// so NodeHorizon and NodeFloor are set, from shards that are everywhere.
	Regions                topology.RegionSet
	Table                  topology.ScopesVersion
	NodeHorizon, NodeFloor stamp.Vector
}

// Versions is what the rule asks of a store; see mvcc.Store.
type Versions interface {
	Find(hash uint64, key []byte, view *mvcc.View) (mvcc.Record, *mvcc.Entry)
	Show(hash uint64, key []byte, view *mvcc.View, shown *mvcc.Record, room *mvcc.Entry) *mvcc.Entry
	Rival(hash uint64, key []byte, fill *mvcc.Record, view *mvcc.View) *mvcc.Entry
	Changer(hash uint64, key []byte, value *mvcc.Record, view *mvcc.View) *mvcc.Entry
	Marks(hash uint64, key []byte, view *mvcc.View, above stamp.Version) []mvcc.Mark
	MarkingOf(hash uint64, key []byte, version stamp.Version) mvcc.Marking
	OutlineOf(hash uint64, key []byte, shown mvcc.Record, e *mvcc.Entry, view *mvcc.View) *mvcc.Record
	KeepHidden(hash uint64, key []byte, record *mvcc.Record, view *mvcc.View, until *stamp.Vector)
	SettledPast(hash uint64, r *mvcc.Record) stamp.Vector
	ArchivedUpTo() stamp.Time
	// Settled returns the horizon as of the last Show, which may be past the Standing's.
	Settled() *stamp.Vector
}

// Owner is what only the replica itself can add to a read.
type Owner interface {
	// StandIn returns an entry of this region that repeats e, or nil. It may have yet to commit.
	StandIn(e *mvcc.Entry) *mvcc.Entry
	// CameByCopy reports whether an entry of this region lies beyond the end of its log.
	CameByCopy(e *mvcc.Entry) bool
	// MayBeRefused reports whether some group of this region may refuse a local time.
	MayBeRefused(t stamp.Time) bool
	// MayGive reports whether the journal shows a local time that the watermark covers, as it
	// must before a token takes that on. It sees that it soon will.
	MayGive(t stamp.Time) bool
}

// Needs returns what the watermark must cover before a token's cut can be read at.
func Needs(gap *wire.Gap, cut *stamp.Vector) stamp.Vector {
	need := *cut
	if gap.Entered(cut) {
		need.Merge(new(gap.EndFor(cut)))
	}
	return need
}

// liftsPastCut reports whether the gap would give a session a time of another region that
// is beyond both its own and the regional cut. Such a read waits for the cut, which steps
// over the gap once every shard has its backlog. Until then other shards could not serve
// the lifted session, and if that region died, its history would end before that time.
func (st *Standing) liftsPastCut(cut *stamp.Vector) bool {
	if !st.Gap.Entered(cut) {
		return false
	}
	safe := st.Floor
	safe.Merge(cut)
	safe[st.Home] = stamp.Never
	return !safe.Covers(new(st.Gap.EndFor(cut)))
}

// holdsOwn reports whether the replica has the session's own latest write of the
// key, so that reading it back need not wait for its time to close. A log's
// stamps only rise, so any entry stamped at or after the write proves it.
func (st *Standing) holdsOwn(req *wire.Request) bool {
	if req.Read.Own.Log == 0 || req.Read.Own.Log > topology.Replicas || st.Gap.Open() {
		return false
	}
	return st.Stamped[req.Read.Own.Log-1] >= max(req.Cut[st.Home], 1)
}
