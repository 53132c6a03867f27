package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Feed returns the node's, for watches.
func (n *Node) Feed() *feed.Feed { return &n.feed }

// feeding is the Node as a feed.Node.
type feeding Node

func (n *feeding) Replica(shard keyspace.Shard) feed.Replica {
	if int(shard) >= len(n.replicaOf) || n.replicaOf[shard] == nil {
		return nil
	}
	return n.replicaOf[shard]
}

func (n *feeding) Linked(to topology.NodeID) bool {
	p := n.peer(to)
	n.open(p)
	return p.up
}

func (n *feeding) Send(to topology.NodeID, shard keyspace.Shard, m wire.Message) {
	n.send(n.peer(to), shard, m)
}

func (n *feeding) Queued(to topology.NodeID) int { return n.peer(to).out.Len() + n.links.Queued(to) }
