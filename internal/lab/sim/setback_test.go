package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func TestALostHistoryThatLeadsTheClocksGetsLost(t *testing.T) {
	for name, restarted := range map[string]bool{"of a known restart": false, "of a restart that was lost too": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{3}, asItIs, func(w *world) {
				w.runFor(second)
				backUp(w.machines)
				if w.runFor(30 * second); restarted {
					w.restartInFull()
				}
				lost := w.set(w.machines[0], fare, newSession())
				w.restoreWhole(w.machines)
				stepClocks(w.machines, -8*hour)
				rebootAll(w.machines)
				startAll(w.machines)
				w.awaitReady()
				w.runFor(verdictWithin)
				w.expect(gateway.ErrLost, w.get(w.machines[0], fare, lost))
			})
		})
	}
}
