package node

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// lateTimes are the totals of Status, as of countedAt.
type lateTimes struct{ yielded, trailed, countedAt stamp.Time }

// askToTrail tells every node of the region if one of this node's groups is late; see nodeview.Trail.
func (n *regionalCut) askToTrail() {
	var late stamp.Time
	yields := false
	for _, s := range n.replicas {
		late, yields = max(late, s.GroupLateness()), yields || s.Yields()
	}
	if yields {
		n.yielded += n.env.Mono - n.countedAt
	}
	if n.env.Trail.Limit(n.env.Now) < n.env.Now {
		n.trailed += n.env.Mono - n.countedAt
	}
	n.countedAt = n.env.Mono
	region := n.env.Map.Regions[n.home]
	if region == nil || !n.env.Trail.Lacks(late, n.env.Mono) {
		return
	}
	n.env.Trail.Ask(late, n.env.Mono)
	n.cutMessage = wire.Cut{Trail: late}
	for _, node := range region.Nodes {
		if node.ID != n.env.Self {
			n.send(n.peer(node.ID), 0, &n.cutMessage)
		}
	}
}

// CanBeSpared reports whether the node yields, and each of its groups has two other replicas to go on with.
func (n *core) CanBeSpared() bool {
	return slices.ContainsFunc(n.replicas, (*replica.Replica).Yields) &&
		!slices.ContainsFunc(n.replicas, func(s *replica.Replica) bool { return s.LivePeers() < topology.Replicas-1 })
}
