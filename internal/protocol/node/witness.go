package node

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// witness remembers how far the nodes of the region that ping this one had come, and
// tells them. So a disk is known to be old even if all of its group's are.
type witness struct {
	// Nodes are in order.
	wire.Witnessed
	unsaved bool
	savedAt stamp.Time
}

func (w *witness) find(node topology.NodeID) (int, bool) {
	return slices.BinarySearchFunc(w.Nodes, node, func(n wire.NodeReach, id topology.NodeID) int { return cmp.Compare(n.Node, id) })
}

func (w *witness) reached(node topology.NodeID) stamp.Time {
	if i, ok := w.find(node); ok {
		return w.Nodes[i].Reached
	}
	return 0
}

func (w *witness) hear(n wire.NodeReach) {
	i, ok := w.find(n.Node)
	if !ok {
		w.Nodes = slices.Insert(w.Nodes, i, wire.NodeReach{Node: n.Node})
	}
	if n.Reached > w.Nodes[i].Reached {
		w.Nodes[i], w.unsaved = n, true
	}
}

func (n *pings) journalWitnessed() {
	if w := &n.witness; w.unsaved && n.env.Mono-w.savedAt >= witnessEvery {
		w.unsaved, w.savedAt = false, n.env.Mono
		n.env.Journal.Put(0, &w.Witnessed)
		n.env.Promised = true
	}
}
