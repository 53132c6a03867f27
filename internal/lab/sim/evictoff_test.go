package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func TestAnExpiryReachesWhatWasEvictedOnceNothingEvicts(t *testing.T) {
	for name, then := range map[string]func(*world){
		"at once":                   func(*world) {},
		"after a restart of all":    func(w *world) { stopAll(w.machines); startAll(w.machines) },
		"at a node with a new disk": func(w *world) { stopAll(w.machines[:1]); w.machines[0].disk = disk{}; startAll(w.machines[:1]) },
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.Grace = 2 * second }, func(w *world) {
				w.overfillFirstRegion()
				w.runFor(4 * second) // for the evictions' tombstones to go
				for _, m := range w.machines {
					m.checkpoint()
				}
				w.runFor(3 * second)
				stopAll(w.regions[0])
				for _, m := range w.regions[0] {
					m.evictsFrom = 0
				}
				startAll(w.regions[0])
				w.awaitReady()
				then(w)
				w.awaitReady()
				w.runFor(2 * second)
				for i := range largeValues / 10 {
					w.must(w.machines[0], string(numberedKey(10 * i)[0]), gateway.Op{Kind: gateway.Expire, Plain: true, TTL: 100 * ms})
				}
				w.runFor(2 * second)
				for _, m := range w.machines {
					for i := range largeValues / 10 {
						if w.must(m, string(numberedKey(10 * i)[0]), gateway.Op{Kind: gateway.Get}).Results[0].Found {
							w.failf("%v still has value %d", m, 10*i)
						}
					}
				}
			})
		})
	}
}
