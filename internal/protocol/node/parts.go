package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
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
	routing     // which replica to ask
	linking     // connections at the start
	pings       // the clock, and the news that pings spread
	regionalCut // how far all of the region's shards have come
	admission   // whether a token is good, and what it asks of replicas
	forwarding  // an Op's requests: sending, hedging and deadlines
	entry       // an Op's rounds, from Submit to its result

	reader  wire.Reader
	intake  intake
	upgrade upgrade
	localReads
	// running says that Start has been called.
	running bool
}

// core is what every part needs.
type core struct {
	env   replica.Env
	home  stamp.Region
	clock clock.Clock
	// replicaOf is indexed by shard; replicas lists those that exist, in shard order.
	replicaOf []*replica.Replica
	replicas  []*replica.Replica

	tickAt, streamAt, tickedAt stamp.Time
	// strain is how late ticks have come lately.
	strain stamp.Time
	// busyAt is when the node last had a client's work in hand.
	busyAt stamp.Time
	repairShare
	pacing pacing
	pauses pauses
}

// assemble returns an empty Node whose parts are joined.
func assemble() *Node {
	n := new(Node)
	c := &n.core
	c.cores = defaultCores
	n.memory = memory{core: c}
	n.spacing = spacing{core: c}
	n.outbox = outbox{core: c}
	n.routing = routing{core: c, outbox: &n.outbox}
	n.linking = linking{core: c, spacing: &n.spacing, outbox: &n.outbox, routing: &n.routing}
	n.pings = pings{core: c, outbox: &n.outbox, routing: &n.routing}
	n.regionalCut = regionalCut{core: c, outbox: &n.outbox, routing: &n.routing}
	n.admission = admission{core: c, pings: &n.pings}
	n.forwarding = forwarding{
		core: c, memory: &n.memory, spacing: &n.spacing, outbox: &n.outbox,
		routing: &n.routing, pings: &n.pings, admission: &n.admission,
	}
	n.entry = entry{
		core: c, memory: &n.memory, routing: &n.routing, pings: &n.pings,
		regionalCut: &n.regionalCut, admission: &n.admission, forwarding: &n.forwarding,
	}
	return n
}
