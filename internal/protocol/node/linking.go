package node

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// linking connects a starting node to the rest of its region, a little at a time.
// Left until requests need them, all those handshakes would come together, and at
// many nodes, just when a failure has moved the clients.
type linking struct {
	*core
	*spacing
	*outbox
	*vicinity

	unlinked []*peer
	// The next link is due at linkAt, and each linkGap after that.
	linkAt, linkGap stamp.Time
	// rushedAt is when the machine's rounds were last long, and linked is what Linked returns.
	rushedAt stamp.Time
	linked   bool
}

func (n *linking) beginLinking() {
	if region := n.env.Map.Regions[n.home]; region != nil {
		for _, node := range region.Nodes {
			if p := n.peer(node.ID); p != n.self && !slices.Contains(n.neighbours, p) {
				n.unlinked = append(n.unlinked, p)
			}
		}
	}
	// Nodes that start together should not all call the same one first.
	n.env.Rand.Shuffle(len(n.unlinked), func(i, j int) { n.unlinked[i], n.unlinked[j] = n.unlinked[j], n.unlinked[i] })
	n.linkAt, n.linkGap = n.env.Mono, min(maxLinkGap, linkWithin/stamp.Time(len(n.unlinked)+1))
}

func (n *linking) tickLinking() {
	for ; len(n.unlinked) > 0 && n.env.Mono >= n.linkAt; n.unlinked = n.unlinked[1:] {
		if p := n.unlinked[0]; !p.up {
			n.open(p)
			n.linkAt += n.linkGap
		}
	}
	if n.machineGap > calmRound {
		n.rushedAt = n.env.Mono
	}
	calm := n.env.Mono-n.rushedAt > calmFor || n.env.Mono-n.linkAt > calmWithin
	n.linked = n.linked || len(n.unlinked) == 0 && calm
}

// Linked reports whether the node has called every other of its region, and the rush of
// that is over.
func (n *linking) Linked() bool { return n.linked }

// CanServe reports whether a starting node should take clients. It is linked, has loaded its
// images, knows the time, and has a replica to answer them or a peer that has; or it has waited so
// long for the last two that its region must be out of reach, and clients should be told.
func (n *Node) CanServe() bool {
	backed := n.clock.Agreed() && (n.serving() || n.env.Mono-n.servingAt < inTouch)
	return n.Linked() && n.imagesLoaded() && (backed || n.env.Mono-n.linkAt > backedWithin)
}
