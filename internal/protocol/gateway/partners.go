package gateway

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// The nodes of two replica sets ask each other in pairs. One batch then has a node's asks and its
// answers, and it deals with a third of the region. See journal/decisions/speed/fewer-batches-for-reads.md.

// holdersOf returns a group's nodes in the order of their IDs.
func holdersOf(group topology.Group) (nodes []topology.NodeID) {
	for _, replica := range group {
		if id := replica.Holder.Node; id != 0 {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// partnerOf returns the one of theirs that is paired with a node of ours, or zero. Those that
// share a zone are pairs, and then the rest in order.
func partnerOf(self topology.NodeID, ours, theirs []topology.NodeID, zones map[topology.NodeID]string) topology.NodeID {
	unpaired := func(these, those []topology.NodeID) []topology.NodeID {
		return slices.DeleteFunc(slices.Clone(these), func(a topology.NodeID) bool {
			return slices.ContainsFunc(those, func(b topology.NodeID) bool { return zones[a] == zones[b] })
		})
	}
	if i := slices.IndexFunc(theirs, func(id topology.NodeID) bool { return zones[id] == zones[self] }); i >= 0 {
		return theirs[i]
	}
	if i, left := slices.Index(unpaired(ours, theirs), self), unpaired(theirs, ours); i >= 0 && i < len(left) {
		return left[i]
	}
	return 0
}

// ownSet returns the nodes of the first group that this one is in.
func (g *Gateway) ownSet() []topology.NodeID {
	if region := g.env.Map.Regions[g.home]; region != nil {
		for _, group := range region.Groups {
			if nodes := holdersOf(group); slices.Contains(nodes, g.env.Self) {
				return nodes
			}
		}
	}
	return nil
}
