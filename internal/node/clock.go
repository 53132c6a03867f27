package node

import (
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/clock"
	"github.com/waypoint-cache/waypoint/internal/replica"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/topology"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// The pings by which the node keeps its clock with its neighbours.

func (n *Node) tickClock() {
	_, _, reference := n.env.Map.Group(n.home, 0).Find(n.env.Self)
	n.clock.Steer(n.home, n.near, reference)
	n.followClock()
	if n.env.Mono < n.pingAt {
		return
	}
	if n.pingAt = n.env.Mono + clock.Interval; !n.clock.Agreed() {
		n.pingAt = n.env.Mono + 2*replica.IdleBeat
	}
	for _, p := range n.neighbours {
		n.ping(p)
	}
}

func (n *Node) ping(p *peer) {
	p.pingedAt = n.env.Mono
	n.send(p, 0, &wire.Ping{Sent: uint64(n.env.Mono)})
}

func (n *Node) onPing(from topology.NodeID, m *wire.Ping) {
	if m.Time == 0 {
		m.Time, m.Agreed, m.Least = n.env.Now, n.clock.Agreed(), n.clock.Least()
		n.send(n.peer(from), 0, m)
		return
	}
	if n.clock.NotBefore(m.Least); m.Agreed {
		n.clock.Adopt(m.Time)
	}
	n.clock.Observe(from, stamp.Time(m.Sent), m.Time, m.Agreed)
	if n.followClock() {
		n.tickAt, n.pingAt = n.env.Mono, n.env.Mono
	}
}

// followClock takes up a correction of the clock, and reports whether it leapt.
func (n *Node) followClock() (leapt bool) {
	n.env.Now = n.clock.Now()
	if !n.clock.Leapt() {
		return false
	}
	for _, id := range slices.Sorted(maps.Keys(n.peers)) {
		if p := n.peers[id]; p.up {
			n.send(p, 0, &wire.Ping{Time: n.env.Now, Agreed: true})
		}
	}
	return true
}
