package wire

import (
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Awaited names the UsualWrite that an entry of a Sync was logged for.
type Awaited struct {
	// Place is the entry's in the Run.
	Place int
	// Node sent the write, with this ID.
	Node topology.NodeID
	ID   uint64
}

func (c *codec) awaited(list *[]Awaited, entries int) {
	sized(c, list)
	for i := range *list {
		a := &(*list)[i]
		c.require(entries > 0)
		small(c, &a.Place, max(entries, 1))
		small(c, &a.Node, math.MaxUint32)
		c.fixed(&a.ID)
	}
}

// Vouch tells the sender of a UsualWrite that a peer of its coordinator has stored it. Those of both peers are as good as an Ack.
type Vouch struct {
	// These are as in an Ack.
	ID            uint64
	Safe, Restart stamp.Time
	Replica       uint8
	// Peer is the sender's place in the group.
	Peer uint8
}

func (m *Vouch) walk(c *codec) {
	c.fixed(&m.ID)
	c.time(&m.Safe)
	c.time(&m.Restart)
	small(c, &m.Replica, topology.Replicas)
	small(c, &m.Peer, topology.Replicas)
}
