package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Node is one server's state, in parts. A part's struct begins with pointers to the
// parts that it uses, which all come before it here. So none can call a later one, and
// only Node's own methods, which take the caller's input, see them all.
//
// Every receiver is called n: it is the node, as far as that part may see it.
type Node struct {
	core        // the replicas, the map and the time
	memory      // the memory limit
	spacing     // rounds, when processors are short
	outbox      // other nodes, and the frames for them
	vicinity    // its partners and neighbours
	linking     // connections at the start
	pings       // the clock, and the news that pings spread
	regionalCut // how far all of the region's shards have come

	reader    wire.Reader
	finisher  finisher
	gathering gathering
	localReads
	usualFrames
	// running says that Start has been called.
	running bool
}

// core is what every part needs.
type core struct {
	env   replica.Env
	home  stamp.Region
	clock clock.Clock
	// gateway runs the calls of the node's own clients.
	gateway *gateway.Gateway
	feed    feed.Feed
	// replicaOf is indexed by shard; replicas lists those that exist, in shard order.
	replicaOf []*replica.Replica
	replicas  []*replica.Replica

	tickAt, streamAt, tickedAt stamp.Time
	// choresAt is when chores are next due.
	choresAt stamp.Time
	// busyAt is when the node last had a client's work in hand.
	busyAt stamp.Time
	// fenceAt is when it may next poll the regions; see fence.go.
	fenceAt stamp.Time
	repairShare
	pacing pacing
	loads  loadPace
}

// assemble returns an empty Node whose parts are joined.
func assemble() *Node {
	n := new(Node)
	c := &n.core
	c.cores = defaultCores
	n.memory = memory{core: c}
	n.spacing = spacing{core: c}
	n.outbox = outbox{core: c}
	n.vicinity = vicinity{core: c, outbox: &n.outbox}
	n.linking = linking{core: c, spacing: &n.spacing, outbox: &n.outbox, vicinity: &n.vicinity}
	n.pings = pings{core: c, outbox: &n.outbox, vicinity: &n.vicinity}
	n.regionalCut = regionalCut{core: c, outbox: &n.outbox, vicinity: &n.vicinity}
	return n
}
