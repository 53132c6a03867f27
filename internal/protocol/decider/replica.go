package decider

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Replica is what a Decider needs of the replica that it belongs to.
type Replica interface {
	// Highest returns the highest record that the replica holds of a key, whether or not a reader may see it.
	Highest(key []byte) mvcc.Record
	// Read finds a key as a plain read does, or returns nil if such a read must wait. Like
	// Highest's, the result is good until the next call.
	Read(key []byte) *Reading
	// Arrived reports whether a write may depend on a past. Reflects reports whether Read
	// also shows all of it, and otherwise asks for the rest.
	Arrived(past *stamp.Vector) bool
	Reflects(past *stamp.Vector) bool
	// HoldsAll reports whether the replica has all that is left of a retired region's writes.
	HoldsAll(r stamp.Region) bool

	// Log copies a write to the replica's own log, and returns its position.
	Log(key []byte, record mvcc.Record, deps stamp.Vector) uint64
	// Mix does for a key that is about to be written what a gateway does for those that it knows; see package mixed.
	Mix(key []byte)
	// CloseLogged has the group close the time of all that was logged, so that no reader waits for it.
	CloseLogged()
	// Collected returns how far that log has been collected.
	Collected() uint64
	// Secure reports whether so much of the group's logs may be shown. If not, it sees to that,
	// given the monotonic time since which somebody has waited.
	Secure(shown wire.Positions, since stamp.Time) bool

	// Clock returns a time that every later stamp of the replica exceeds.
	Clock() stamp.Time
	// SettledThrough returns a time up to which every region's writes have settled.
	SettledThrough() stamp.Time
	// LostAt returns when the shard last lost writes that may have been this region's decisions, or zero.
	LostAt() stamp.Time
	// HiddenBelow returns the time before which losses hide the shard's values, or may yet be withdrawn. It is zero if none does.
	HiddenBelow() stamp.Time
	// RestoredAt returns when its group last started from what may be backups, or zero. Those lack
	// only the latest batches, so the shard goes on from them as it does after a crash.
	RestoredAt() stamp.Time
	// LostIn returns when a region's group of the shard is last known to have lost writes, or zero.
	LostIn(r stamp.Region) stamp.Time
	// Full reports whether some replica of the shard is short of memory, and Evicts whether one may have evicted a value.
	Full() bool
	Evicts() bool
	// Forgot reports whether the replica has ever purged a tombstone.
	Forgot() bool
	// Patience returns about how long a sound peer takes over a step. It differs from call to call.
	Patience() stamp.Time

	// Reply answers a request. It keeps nothing.
	Reply(to topology.NodeID, m *wire.Reply)
}

// Reading is what a read has found of a key.
type Reading struct {
	Record mvcc.Record
	// Found says that Record has a value to show, which is not packed.
	Found bool
	// Overruling, unless nil, is a result that Record has crossed, and that is to stay; see mvcc.Overrules.
	Overruling *mvcc.Record
	// Retiming, unless nil, is a change of TTL that the key's results may have missed.
	Retiming *mvcc.MissedRetiming
	// Marks are those of the atomic writes that may beat Record, in order.
	Marks []wire.KeyMark
	// Past and Now are what a reader takes on, and Shown what must be secure before it is told.
	Past  stamp.Vector
	Now   stamp.Time
	Shown wire.Positions
}
