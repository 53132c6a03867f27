package node

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// local is the Node's replicas as its gateway sees them.
type local Node

func (n *local) Serving(shard keyspace.Shard) bool {
	s := n.replicaOf[shard]
	return s != nil && s.Serving()
}

func (n *local) Current(shard keyspace.Shard) bool {
	s := n.replicaOf[shard]
	return s != nil && s.Current()
}

func (n *local) HeardSince(shard keyspace.Shard, since stamp.Time) bool {
	s := n.replicaOf[shard]
	return s != nil && s.HeardSince(since)
}

func (n *local) Horizon(r stamp.Region) stamp.Time { return n.horizon(r) }

func (n *local) Floor() (at stamp.Time, known bool) {
	if len(n.replicas) == 0 {
		return 0, false
	}
	return n.replicas[0].LocalFloor(), true
}

// Hearing asks one replica, since all of the node's share their links.
func (n *local) Hearing(r stamp.Region) nodeview.Hearing {
	var s *replica.Replica
	if i := slices.IndexFunc(n.replicas, (*replica.Replica).Current); i >= 0 && n.replicas[i].Regions() == topology.Everywhere {
		s = n.replicas[i]
	}
	return n.env.Listen(s, r)
}

func (n *local) SureOfTime() bool { return n.sureOfTime() }
