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
			m.replace(shard, i)
		}
	}
}

// replace finds a node for a dead one's replica. While another replica is moving between
// zones, the group takes up three without it, and these may be all that its target has.
// Then any node that fits will do for now. If there is none, the move is given to a node in
// the zone that it began in, which frees the other.
func (m *mover) replace(shard, i int) {
	g := m.groups[shard]
	if slices.ContainsFunc(m.target[shard][:], func(id topology.NodeID) bool { return m.joins(id, g, i) }) {
		m.advance(shard, i, m.target[shard][:])
		return
	}
	if anyone := m.fitting(g, i); len(anyone) > 0 {
		m.advance(shard, i, anyone)
		return
	}
	for j, moving := range g {
		// Once the newcomer serves any set, its holder does not, and there is no way back.
		if j != i && moving.Next.Node != 0 && m.Serves(shard, moving.Holder) {
			from, to := m.byID[moving.Holder.Node], m.byID[moving.Next.Node]
			m.advance(shard, j, slices.DeleteFunc(m.fitting(g, j), func(id topology.NodeID) bool {
				return id == from.ID || m.byID[id].Zone != from.Zone || to.Zone == from.Zone
			}))
		}
	}
}

// fitting returns the open nodes that could be replica i of g, the least loaded first.
func (ns Nodes) fitting(g topology.Group, i int) (ids []topology.NodeID) {
	for _, n := range ns.list {
		if n.open() && ns.joins(n.ID, g, i) {
			ids = append(ids, n.ID)
		}
	}
	slices.SortStableFunc(ids, func(a, b topology.NodeID) int { return len(ns.byID[a].Serving) - len(ns.byID[b].Serving) })
	return ids
}

// Irreplaceable reports whether a node has a replica that no open node's zone would fit.
func (ns Nodes) Irreplaceable(id topology.NodeID, groups []topology.Group) bool {
	return slices.ContainsFunc(groups, func(g topology.Group) bool {
		i, _, has := g.Find(id)
		return has && len(ns.fitting(g, i)) == 0
	})
}

func (m *mover) rebalance(shard int) {
	for _, replica := range m.groups[shard] {
		if replica.Next.Node != 0 {
			return
		}
	}
	for i, replica := range m.groups[shard] {
		if !m.target[shard].has(replica.Holder.Node) && m.othersServe(shard, i) && m.advance(shard, i, m.target[shard][:]) {
			return
		}
	}
}

func (m *mover) othersServe(shard, i int) bool {
	g := m.groups[shard]
	g[i] = topology.Replica{}
	return m.Copies(shard, g) == topology.Replicas-1 && !m.Parted(shard, g)
}

// advance starts to move a replica to the first of some nodes that can take it now.
// Only an operator gives up a replica that its group awaits, by draining its node.
func (m *mover) advance(shard, i int, to []topology.NodeID) bool {
	g := m.groups[shard]
	if holder := g[i].Holder.Node; m.awaits(shard, g, holder) && !m.byID[holder].Draining {
		return false
	}
	for _, id := range to {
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
