package sim

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// ambush makes two takeovers of one group cross, which chance almost never does.
// When a newcomer sends its fences, one is held up. The other peer answers, and
// then restarts and takes its own replica again with the help of the old holder.
func (w *world) ambush(m *machine) {
	m.mapsFrom = w.now + w.length
	w.moveReplicas(m)
	// A newcomer sends fences only if the old holder does not answer it.
	for _, g := range w.groups(m.region) {
		if i, _, ok := g.Find(m.id); ok && g[i].Next.Node != 0 && g[i].Next.Node != m.id {
			w.cutPipes(w.between(0, second), m.pipes[w.machine(g[i].Next.Node).index])
		}
	}
	for _, other := range w.regions[m.region] {
		other.ambushed = other != m && !other.damaged
	}
}

// springAmbush runs before the node's frames leave.
func (m *machine) springAmbush() {
	for _, s := range m.node.Status().BySlots(m.w.shards) {
		if s.State == replica.Taking {
			m.ambushed = false
			m.crossTakeover(s.Shard, s.Replica)
			return
		}
	}
}

func (m *machine) crossTakeover(shard keyspace.Shard, replica int) {
	w := m.w
	g, turn := w.groups(m.region)[shard], 1+w.IntN(2)
	late := w.machine(g[(replica+turn)%topology.Replicas].Holder.Node)
	restarted := w.machine(g[(replica+2*turn)%topology.Replicas].Holder.Node)
	if late == m || restarted == m {
		return
	}
	w.strike("crossed takeovers", m, late, restarted)
	held := w.between(40*ms, 200*ms)
	w.cutPipes(held, m.pipes[late.index])
	w.after(4*w.lan, func() {
		if !w.healed {
			w.crashFor(restarted, ms)
			w.cutPipes(held+200*ms, m.pipes[restarted.index])
		}
	})
	w.after(held, func() { w.strikeWith([]fault{(*world).cutLink, (*world).storm}, late) })
}
