package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The lost write's time is under the ceiling of the copies, so only replicas refuse it. The last node has none.
func TestAJoinHidesNoWriteFromJustAfterABackup(t *testing.T) {
	direct(t, Disaster, []int{4}, syncingAlways, func(w *world) {
		stored := w.setSoon(w.machines[0], fare).session
		w.runFor(second)
		backUp(w.machines)
		w.runFor(100 * ms)
		lost := w.setSoon(w.machines[0], fare).session
		w.runFor(second)
		w.restoreWhole(w.machines)
		markCopied(w.machines)
		startAll(w.machines)
		w.awaitReady()
		later := w.setSoon(w.machines[0], hold).session
		w.restartInFull()
		later = w.get(w.machines[0], hold, later).session

		w.expect(gateway.ErrLost, w.get(w.machines[0], fare, lost))
		for _, m := range w.machines {
			for part, want := range []error{nil, gateway.ErrLost} {
				joined := later
				joined.token += "." + []session{stored, lost}[part].token
				w.expect(want, w.get(m, fare, joined))
				w.expect(want, w.ask(&call{m: m, keys: []int{fare, hold}, session: joined}))
				w.expect(want, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, hold, m, joined, nil)))
			}
		}
	})
}
