package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// askToTrail tells every node of the region if one of this node's groups is late; see nodeview.Trail.
func (n *regionalCut) askToTrail() {
	var late stamp.Time
	for _, s := range n.replicas {
		late = max(late, s.GroupLateness())
	}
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
