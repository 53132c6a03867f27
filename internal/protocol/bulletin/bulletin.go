// Package bulletin is what a node tells its machine's door, and how the door goes by that. It does no I/O.
//
// A door runs a gateway, but keeps no clock, map or history of its own. It takes those from one of
// its nodes, its sponsor, so a call through a door is judged as it would be at that node; see Follower.
// And it answers reads from any of its nodes' stores, as that node would have; see Source.
package bulletin

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// MaxSeats bounds the replicas whose standings a node publishes. It answers for any others itself.
const MaxSeats = 256

// GoodFor is how long a Bulletin is used. No answer depends on that, since an old standing only covers
// fewer tokens. It bounds how old the data of a new session is, and how long a clock runs on unsteered.
const GoodFor = nodeview.Silence

// Bulletin is a node at a moment when its journal had all that it had promised. It holds no pointers.
type Bulletin struct {
	Head
	// Seats are in order of their shards. The first Head.Seated are in use.
	Seats [MaxSeats]Seat
}

// Head is the part of a Bulletin that is about the whole node.
type Head struct {
	// At is when it was made, and NextAt when another is due, by a monotonic clock that the machine shares.
	At, NextAt stamp.Time
	// Edition is that of the Lore which it goes with.
	Edition uint64
	// Fit says that the node can take clients, and Evicts that it wants to know which keys are read.
	Fit, Evicts bool
	// Shards is above the number of every shard.
	Shards, Seated int

	View    nodeview.Brief
	Clock   clock.Brief
	Contact gateway.Contact
	UpUntil stamp.Time
	Local   Local
}

// Local is what a node's gateway.Local says.
type Local struct {
	Horizon                stamp.Vector
	Floor                  stamp.Time
	FloorKnown, SureOfTime bool
	Hearing                [stamp.MaxRegions]nodeview.Hearing
}

// Seat is one replica.
type Seat struct {
	Shard keyspace.Shard
	// Arena is the number of the arena that has its store.
	Arena    int
	Standing readrule.Standing
}

// CopyFrom copies the part of another Bulletin that is in use. That may be changing meanwhile.
func (b *Bulletin) CopyFrom(other *Bulletin) {
	b.Head = other.Head
	b.Seated = copy(b.Seats[:min(max(b.Seated, 0), MaxSeats)], other.Seats[:])
}

// Lore is what else a door needs of a node. It seldom changes, and is immutable once shared.
type Lore struct {
	Edition uint64
	// Map is sent apart, since it is large, and most of a machine's nodes have the same.
	Map    *topology.Map `json:"-"`
	Scopes *topology.Scopes
	Ledger recovery.Extract
}
