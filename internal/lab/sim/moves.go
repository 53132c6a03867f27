package sim

import (
	"slices"

	planner "github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// drain has the planner move m's replicas to others, until the run heals.
func (w *world) drain(m *machine) {
	w.strike("drain", m)
	w.control.draining = m
	w.planMoves(m.region)
}

// loseDiskDuringMove strikes m at some moment of the moves that have just begun. A move is
// no fault, unless it gives a node its own replica again, which stops that.
func (w *world) loseDiskDuringMove(m *machine, d stamp.Time) {
	for _, g := range w.groups(m.region) {
		if slices.ContainsFunc(g[:], func(s topology.Replica) bool { return s.Next.Node == s.Holder.Node }) {
			return
		}
	}
	w.after(w.between(0, 150*ms), func() {
		if !w.healed {
			m.damage()
			w.restartAfter(m, d)
		}
	})
}

// planMoves takes one step of the real planner in a region that has moves to make.
func (w *world) planMoves(r int) {
	if w.healed {
		w.control.draining = nil
	}
	old, leaving := w.groups(r), w.control.draining
	if !slices.ContainsFunc(old, isMoving) && (leaving == nil || leaving.region != r || len(old) == 0) {
		return
	}
	nodes := w.reports(r)
	groups := planner.Step(old, planner.Retarget(planner.TargetOf(old), old, nodes, false), nodes, 0)
	if slices.Equal(groups, old) {
		return
	}
	for shard, g := range groups {
		for i, now := range g {
			if before := old[shard][i]; now.Holder != before.Holder {
				w.count("moves completed")
				w.scoutAround(w.machine(now.Holder.Node))
			} else if now.Next != before.Next {
				w.count("moves planned")
			}
		}
	}
	w.edit(r, func(region *topology.Region) { region.Groups = groups })
}

func isMoving(g topology.Group) bool {
	return slices.ContainsFunc(g[:], func(s topology.Replica) bool { return s.Next.Node != 0 })
}

// reports returns what a region's nodes would tell its leader.
func (w *world) reports(r int) planner.Nodes {
	var list []planner.Node
	for _, member := range w.control.current.Regions[r].Nodes {
		m := w.machine(member.ID)
		n := planner.Node{Node: member, Draining: m == w.control.draining}
		if m.running() {
			n.Health, n.Replicas = planner.Alive, planner.Describe(m.node.Status().BySlots(w.shards))
		}
		list = append(list, n)
	}
	return planner.Index(list)
}

// moveReplicas gives some of m's replicas, or replicas that m is taking, to others. If a
// move is under way, this abandons it. No one planner would do so, but its successors may.
func (w *world) moveReplicas(m *machine) {
	all := w.percent(50)
	for shard, g := range w.groups(m.region) {
		i, _, ok := g.Find(m.id)
		if !ok || !w.othersSound(g, i) || !all && w.percent(50) {
			continue
		}
		to := pick(w.dice, w.regions[m.region]...)
		if replica, _, in := g.Find(to.id); in && replica != i {
			to = w.machine(g[i].Holder.Node)
		}
		if g[i].Next.Node != 0 {
			w.strike("move abandoned", m)
		} else {
			w.strike("move", m)
		}
		// Grants rise across the group, since a node's report does not say which replica it serves.
		claim := topology.Claim{Node: to.id}
		for _, s := range g {
			claim.Grant = max(claim.Grant, s.Holder.Grant+1, s.Next.Grant+1)
		}
		w.edit(m.region, func(region *topology.Region) { region.Groups[shard][i].Next = claim })
	}
}
