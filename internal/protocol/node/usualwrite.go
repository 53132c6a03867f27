package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// The node carries the usual write from a gateway to a replica, and its acknowledgement back.

func (n *gatewayNetwork) Write(to topology.NodeID, shard keyspace.Shard, m *wire.UsualWrite) {
	if to == n.env.Self {
		n.replicaOf[shard].Write(to, m)
	} else {
		n.send(n.peer(to), shard, m)
	}
}

func (n *Node) serveWrite(from topology.NodeID, shard keyspace.Shard, m *wire.UsualWrite) {
	n.busyAt = n.env.Mono
	n.pacing.served++
	if s := n.replicaOf[shard]; s != nil && !n.gateway.Closed() {
		s.Write(from, m)
	} else {
		n.env.Out.Reply(from, &wire.Reply{ID: m.ID, Outcome: wire.Elsewhere})
	}
}

func (o *replicaOutbox) Ack(to topology.NodeID, m *wire.Ack) {
	if m.Restart = o.env.Restart; to == o.env.Self {
		o.gateway.Ack(to, m)
	} else {
		o.send(o.peer(to), 0, m)
	}
}

// Vouch leaves out the node's own gateway, which asks another replica first only while it avoids this one.
func (o *replicaOutbox) Vouch(to topology.NodeID, m *wire.Vouch) {
	if m.Restart = o.env.Restart; to != o.env.Self {
		o.send(o.peer(to), 0, m)
	}
}
