package plan

import (
	"maps"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// CopiesPerNode is the most seats that one node is asked to copy at a time.
const CopiesPerNode = 8

// Step finishes the moves that have been made, redirects those whose node has
// died, and starts as many more as the pace allows. New Grants are above floor.
func Step(old []topology.Group, target Target, nodes Nodes, floor uint16) []topology.Group {
	m := &mover{Nodes: nodes, groups: slices.Clone(old), target: target, floor: floor, copying: map[topology.NodeID]int{}}
	for shard := range m.groups {
		for i := range m.groups[shard] {
			seat := &m.groups[shard][i]
			if m.Serves(shard, seat.Next) {
				*seat = topology.Seat{Holder: seat.Next}
			}
			m.copying[seat.Next.Node]++
		}
	}
	// Groups that lack a copy get the first claim on each node's pace.
	for shard := range m.groups {
		m.repair(shard)
	}
	lingering := m.lingering()
	for shard := range m.groups {
		if !lingering[shard] {
			m.rebalance(shard)
		}
	}
	return m.groups
}

// lingering marks the shards of which a former holder has yet to let go. If
// their moves went on, three former holders with an old map could find each
// other, and take themselves for the group.
func (m *mover) lingering() map[int]bool {
	shards := map[int]bool{}
	for _, n := range m.list {
		for _, shard := range slices.Concat(slices.Collect(maps.Keys(n.Serving)), slices.Collect(maps.Keys(n.Superseded)), n.Waiting) {
			if int(shard) < len(m.groups) && n.Health == Alive {
				_, _, given := m.groups[shard].Find(n.ID)
				shards[int(shard)] = shards[int(shard)] || !given
			}
		}
	}
	return shards
}

type mover struct {
	Nodes
	groups  []topology.Group
	target  Target
	floor   uint16
	copying map[topology.NodeID]int
}

// repair finds a node for a seat that its claimant will never serve. It does
// not wait for a move of another seat, because that move is waiting for this
// seat to be active.
func (m *mover) repair(shard int) {
	for i, seat := range m.groups[shard] {
		claim := seat.Holder
		if seat.Next.Node != 0 {
			claim = seat.Next
		}
		claimant := m.byID[claim.Node]
		grant, fenced := claimant.Superseded[keyspace.Shard(shard)]
		switch {
		case !m.othersServe(shard, i):
		case claimant.Health == Alive && fenced && grant == claim.Grant:
			// The claim that fenced it was lost with an earlier council.
			m.start(shard, i, claim.Node)
		case claimant.Health != Dead:
		case m.byID[seat.Holder.Node].Health == Alive:
			m.start(shard, i, seat.Holder.Node)
		default:
			m.advance(shard, i)
		}
	}
}

func (m *mover) rebalance(shard int) {
	for _, seat := range m.groups[shard] {
		if seat.Next.Node != 0 {
			return
		}
	}
	for i, seat := range m.groups[shard] {
		if !m.target[shard].has(seat.Holder.Node) && m.othersServe(shard, i) && m.advance(shard, i) {
			return
		}
	}
}

func (m *mover) othersServe(shard, i int) bool {
	g := m.groups[shard]
	g[i] = topology.Seat{}
	return m.Copies(shard, g) == topology.Seats-1
}

// advance starts to move a seat to a node of the target, if one can take it now.
func (m *mover) advance(shard, i int) bool {
	g := m.groups[shard]
	for _, id := range m.target[shard] {
		if m.byID[id].open() && m.copying[id] < CopiesPerNode && m.joins(id, g, i) && m.HasRoom(id, g, m.copying[id]+1) {
			m.start(shard, i, id)
			return true
		}
	}
	return false
}

// joins reports whether id in seat i would leave g in three zones, whichever
// way the moves of the other seats end.
func (ns Nodes) joins(id topology.NodeID, g topology.Group, i int) bool {
	for j, seat := range g {
		if j != i && !ns.fits(id, pair{seat.Holder.Node, seat.Next.Node}) {
			return false
		}
	}
	return true
}

func (m *mover) start(shard, i int, id topology.NodeID) {
	if claim, ok := outrank(m.groups[shard], id, m.floor); ok {
		m.groups[shard][i].Next = claim
		m.copying[id]++
	}
}

// outrank returns a claim for id that fences all earlier ones. Grants rise
// across the whole group, so that a report on a seat that the node once had is
// never taken for one on its new seat. It fails when Grants have run out, since
// one that wrapped would fence nothing.
func outrank(g topology.Group, id topology.NodeID, floor uint16) (topology.Claim, bool) {
	last := floor
	for _, seat := range g {
		last = max(last, seat.Holder.Grant, seat.Next.Grant)
	}
	return topology.Claim{Node: id, Grant: last + 1}, last < math.MaxUint16
}
