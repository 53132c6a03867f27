package node

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// vicinity is the nodes that this one deals with, whatever its clients do.
type vicinity struct {
	*core
	*outbox

	self *peer
	// neighbours are the nodes that this one keeps its clock with; near counts
	// those in its region, and partners those that share a group with it.
	neighbours, partners []*peer
	near                 int
}

func (n *vicinity) findNeighbours() {
	m, self := n.env.Map, n.env.Self
	n.self, n.partners, n.neighbours = n.peer(self), nil, nil
	add := func(list *[]*peer, replicas ...topology.Replica) {
		for _, replica := range replicas {
			for _, id := range []topology.NodeID{replica.Holder.Node, replica.Next.Node} {
				if id != 0 && id != self && !slices.Contains(*list, n.peer(id)) {
					*list = append(*list, n.peer(id))
					n.open(n.peer(id))
				}
			}
		}
	}
	for _, s := range n.replicas {
		group := m.Group(n.home, s.Shard())
		add(&n.partners, group[:]...)
	}
	aggregators := m.Group(n.home, 0)
	n.neighbours = slices.Clone(n.partners)
	add(&n.neighbours, aggregators[:]...)
	n.near = len(n.neighbours)
	for _, s := range n.replicas {
		for r := range stamp.Region(stamp.MaxRegions) {
			if r != n.home {
				add(&n.neighbours, m.Group(r, s.Shard())[s.Index()])
			}
		}
	}
}
