package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/mixed"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// The node keeps the invariant of package mixed: its journal and links get each prefix ahead of all that follows.

func (n *gatewayNetwork) Mix(p mixed.Prefix) { n.env.Mix(p) }

// putMixed writes the prefixes that a reader lacks, who has the first so many.
func (n *core) putMixed(to *wire.Writer, known int) {
	if known < n.env.Mixed.Len() {
		to.Put(0, &wire.Mixed{Prefixes: n.env.Mixed.Since(known)})
	}
}
