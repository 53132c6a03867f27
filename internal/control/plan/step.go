package plan

import (
	"maps"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// CopiesPerNode is the most replicas that one node is asked to copy at a time.
const CopiesPerNode = 8

// Step finishes the moves that have been made, redirects those whose node has
// died, and starts as many more as the pace allows. New Grants are above floor.
func Step(old []topology.Group, target Target, nodes Nodes, floor uint16) []topology.Group {
	m := &mover{Nodes: nodes, groups: slices.Clone(old), target: target, floor: floor, copying: map[topology.NodeID]int{}}
	for shard := range m.groups {
		for i := range m.groups[shard] {
			replica := &m.groups[shard][i]
			if m.Serves(shard, replica.Next) {
				*replica = topology.Replica{Holder: replica.Next}
			}
			m.copying[replica.Next.Node]++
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

// repair finds a node for a replica that its claimant will never serve. It does
// not wait for a move of another replica, because that move is waiting for this
// replica to be active.
func (m *mover) repair(shard int) {
	for i, replica := range m.groups[shard] {
		claim := replica.Holder
		if replica.Next.Node != 0 {
			claim = replica.Next
		}
		claimant := m.byID[claim.Node]
		grant, fenced := claimant.Superseded[keyspace.Shard(shard)]
		switch {
		case !m.othersServe(shard, i):
		case claimant.Health == Alive && fenced && grant == claim.Grant:
			// The claim that fenced it was lost with an earlier Raft group.
			m.start(shard, i, claim.Node)
		case claimant.Health != Dead:
		case m.byID[replica.Holder.Node].Health == Alive:
			m.start(shard, i, replica.Holder.Node)
		default:
			m.advance(shard, i)
		}
	}
}

func (m *mover) rebalance(shard int) {
	for _, replica := range m.groups[shard] {
		if replica.Next.Node != 0 {
			return
		}
	}
	for i, replica := range m.groups[shard] {
		if !m.target[shard].has(replica.Holder.Node) && m.othersServe(shard, i) && m.advance(shard, i) {
			return
		}
	}
}

func (m *mover) othersServe(shard, i int) bool {
	g := m.groups[shard]
	g[i] = topology.Replica{}
	return m.Copies(shard, g) == topology.Replicas-1 && !m.Parted(shard, g)
}

// advance starts to move a replica to a node of the target, if one can take it now.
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

// joins reports whether id in replica i would leave g in three zones, whichever
// way the moves of the other replicas end.
func (ns Nodes) joins(id topology.NodeID, g topology.Group, i int) bool {
	for j, replica := range g {
		if j != i && !ns.fits(id, pair{replica.Holder.Node, replica.Next.Node}) {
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
// across the whole group, so that a report on a replica that the node once had is
// never taken for one on its new replica. It fails when Grants have run out, since
// one that wrapped would fence nothing.
func outrank(g topology.Group, id topology.NodeID, floor uint16) (topology.Claim, bool) {
	last := floor
	for _, replica := range g {
		last = max(last, replica.Holder.Grant, replica.Next.Grant)
	}
	return topology.Claim{Node: id, Grant: last + 1}, last < math.MaxUint16
}
