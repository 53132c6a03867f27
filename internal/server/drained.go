package server

import (
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// redis-py's cluster client reads the slots again only after an error, and only from the nodes that it
// knows. If those served it after their drain until they stopped, it would never find their successors.
// So a drained node sends it away; see dismissal.go.
//
// Its plain client has the same name, and would fail on that. Only their keys tell them apart.

// provingSlots is how many slots show cluster mode, if this node came first for all of them.
// It does for a third of the slots at most, so chance does that once in 3^20 connections.
const provingSlots = 20

// routing finds out whether a connection's client chooses nodes by their slots.
type routing struct {
	// strayed says that it does not.
	strayed bool
	met     []int
	// led is where this node comes first in cluster, and drained says that it does nowhere.
	cluster *topology.Map
	led     []slotRange
	drained bool
}

// outdated takes a command's key, and reports whether the client chose this node by slots that it has lost.
func (r *routing) outdated(m *topology.Map, self topology.NodeID, key []byte) bool {
	if r.strayed {
		return false
	}
	if m != r.cluster {
		all := region{ranges: slotRanges(m, self, nil)}
		r.cluster, r.led = m, slices.Clone(all.led(self))
		r.drained = len(r.led) == 0 && len(all.ranges) > 0
	}
	if len(r.met) == provingSlots {
		return r.isOutdated()
	}
	slot := keyspace.Slot(key)
	r.strayed = !slices.ContainsFunc(r.led, func(s slotRange) bool { return s.first <= slot && slot <= s.last })
	if !slices.Contains(r.met, slot) {
		r.met = append(r.met, slot)
	}
	return false
}

// isOutdated is outdated as of the last key.
func (r *routing) isOutdated() bool { return r.drained && !r.strayed && len(r.met) == provingSlots }

// mustReadSlots reports whether a command shows that its client must leave. A transaction that has begun may end.
func (c *plainSession) mustReadSlots(cmd *command, args [][]byte) bool {
	return cmd.lastKey != 0 && cmd.flags&unsupported == 0 && c.multi == nil && c.watched == nil && !strings.HasPrefix(cmd.name, "wp.") &&
		c.routing.outdated(c.host.Map(), c.host.ID(), args[1])
}
