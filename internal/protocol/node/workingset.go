package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// WorkingSet adds memory that most rounds use, and that a node would otherwise wait for line by line
// each time that it wakes. It passes the peers that have been sent so many batches since the last call to busy.
func (n *Node) WorkingSet(set *prefetch.Set, batches int, busy func(topology.NodeID)) {
	for _, p := range n.sentTo {
		if p.batches >= batches {
			n.index.AddToWorkingSet(set, p.id)
			prefetch.AddHead(set, p, &p.pingedAt)
			n.gateway.AddToWorkingSet(set, p.id)
			busy(p.id)
		}
		p.batches = 0
	}
	n.sentTo = n.sentTo[:0]
}
