package sim

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// giveWord is the operator's recovery of a region whose groups need no new holders.
func (w *world) giveWord(r int) {
	w.edit(r, func(region *topology.Region) { region.Founding, region.Recovered = true, true })
}

func (m *machine) hasReplica(state replica.State) bool {
	return m.node != nil && slices.ContainsFunc(m.node.Status().Replicas, func(s node.ReplicaStatus) bool { return s.State == state })
}

// endWaits is an operator who has restored groups serve at once. Only the audit can then find them out.
func (w *world) endWaits() {
	if !w.control.impatient || w.restoredBoots == 0 {
		return
	}
	for _, m := range w.machines {
		if m.hasReplica(replica.AwaitsWitnesses) && !w.control.current.Regions[m.region].Founding {
			w.count("waits for witnesses ended by the operator")
			w.giveWord(m.region)
		}
	}
}

// checkStillWaiting takes machines that have been cut off ever since they were restored.
func (w *world) checkStillWaiting(restored []*machine) {
	if w.healed || w.control.impatient {
		return
	}
	for _, m := range restored {
		if m.hasReplica(replica.AwaitsWitnesses) {
			w.count("nodes that waited for witnesses throughout a cut")
		}
		if m.node != nil && slices.ContainsFunc(m.node.Status().Replicas, func(s node.ReplicaStatus) bool { return s.Serving && int(s.Shard) < w.shards }) {
			w.failf("unwitnessed: %v serves from a backup, though no other region has answered", m)
		}
	}
}
