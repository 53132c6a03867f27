package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Each machine takes in only so much, so the three would need twice the time if two had to wait for the whole of the first.
func TestANewRegionsReplicasFillAtOnce(t *testing.T) {
	eightShards := func(p *plan) { lastRegionAbsent(p); p.shards = 8 }
	direct(t, Chaos, []int{3, 3}, eightShards, func(w *world) {
		w.runFor(second)
		if _, err := w.setMany(w.machines[0], 8000, 500, 0, 10); err != nil {
			w.failf("%v", err)
		}
		w.runFor(second)
		w.limitIntake(400 << 10)
		began, added := w.now, w.regions[1]
		until := func(machines []*machine) stamp.Time {
			if !w.runUntil(w.now+120*second, func() bool {
				return !slices.ContainsFunc(machines, func(m *machine) bool { return m.node == nil || keysOf(m) < 8000 })
			}) {
				w.failf("the region was not filled")
			}
			return w.now - began
		}
		w.length = second
		w.addRegion(1)
		founder, all := until(added[:1]), until(added)
		if 3*all > 5*founder {
			w.failf("the founder was full after %v, and the others after %v", founder.Duration(), all.Duration())
		}
		w.tap = nil
		for _, p := range pipesBetween(w.machines, w.machines) {
			p.lag = 0
		}
	})
}

func keysOf(m *machine) (keys int) {
	for _, s := range m.node.Status().Replicas {
		keys += s.Keys
	}
	return keys
}
