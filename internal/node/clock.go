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

// pings is how the node keeps its clock with its neighbours, and what else it
// learns on the way.
type pings struct {
	// servingAt is when a node of this region last said that it serves by this clock.
	servingAt stamp.Time
	// toldEra and toldSealed are what other nodes were last told of.
	toldEra    stamp.Time
	toldSealed uint8
	canvass
}

// inTouch is how old the last word from a neighbour or another region may be.
const inTouch = 4 * clock.Interval

func (n *Node) tickClock() {
	_, _, reference := n.env.Map.Group(n.home, 0).Find(n.env.Self)
	n.clock.Steer(n.home, n.near, reference)
	n.followClock()
	n.tickCanvass()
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
		n.send(n.peer(from), 0, n.pong(m.Sent))
		return
	}
	n.hearEra(m)
	n.env.Seal(m.Sealed)
	if from.Region() == n.home {
		n.hearMap(from, m.MapVersion)
		if m.Serving {
			n.servingAt = n.env.Mono
		}
	}
	if n.clock.NotBefore(m.Least); m.Agreed {
		n.clock.Adopt(m.Time)
	}
	n.clock.Observe(from, stamp.Time(m.Sent), m.Time, m.Agreed)
	if n.followClock() {
		n.tickAt, n.pingAt = n.env.Mono, n.env.Mono
	}
	n.announceNews()
}

func (n *Node) pong(sent uint64) *wire.Ping {
	return &wire.Ping{
		Sent: sent, Time: n.env.Now, Agreed: n.clock.Agreed(), Least: n.clock.Least(),
		Era: n.env.Era, Sealed: n.env.Sealed, Serving: n.serving(), MapVersion: n.mapVersion(),
	}
}

func (n *Node) serving() bool { return slices.ContainsFunc(n.seats, (*replica.Seat).Current) }

// sureOfTime reports whether no part of the cluster can be far ahead of this
// clock unless a loss is on record: a group serves by it, which waits for all
// times in its journals or else refounds, and every other region is in touch.
func (n *Node) sureOfTime() bool {
	for r := range stamp.Region(stamp.MaxRegions) {
		if r != n.home && n.env.Map.Live(r) && n.env.Cut[r] < n.env.Now-inTouch {
			return false
		}
	}
	return n.serving() || n.env.Mono-n.servingAt < inTouch
}

// hearEra takes on a later era. It runs before the ping moves the clock.
func (n *Node) hearEra(m *wire.Ping) {
	switch {
	case m.Era <= n.env.Era, n.clock.Agreed() && !m.Agreed:
	case n.clock.Agreed() && n.env.Era != 0 && m.Era > n.env.Now+replica.MaxLead:
		// This clock is behind, so the loss that it dated may be the later one.
		n.env.Era = m.Era + 1
	default:
		n.env.Era = m.Era
	}
}

// announceNews spreads a new era at once, since sessions that begin in the old
// one get LOST, and a seal ahead of any horizon that it has lifted.
func (n *Node) announceNews() {
	if (n.toldEra != n.env.Era || n.toldSealed != n.env.Sealed) && n.clock.Agreed() {
		n.announce()
	}
}

func (n *Node) announce() {
	n.toldEra, n.toldSealed = n.env.Era, n.env.Sealed
	for _, id := range slices.Sorted(maps.Keys(n.peers)) {
		if p := n.peers[id]; p.up {
			n.send(p, 0, n.pong(0))
		}
	}
}

// followClock takes up a correction of the clock, and reports whether it leapt.
func (n *Node) followClock() (leapt bool) {
	n.env.Now = n.clock.Now()
	if !n.clock.Leapt() {
		return false
	}
	n.announce()
	return true
}
