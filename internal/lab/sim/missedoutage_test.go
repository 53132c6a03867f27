package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// Its peers give it a watermark past the outage, of which only they were told.
func TestAReplicaThatMissedARestoredRegionsWordRefusesItsLostHistory(t *testing.T) {
	for name, absence := range map[string]struct{ begin, end func(*machine) }{
		"killed": {func(m *machine) { m.stop(ms) }, (*machine).start},
		"paused": {(*machine).pause, (*machine).resume},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{3, 3}, syncingAlways, func(w *world) {
				absent, restored := w.machines[2], w.regions[1]
				w.setSoon(restored[0], fare)
				w.runFor(second)
				mend := w.isolateRegion(1)
				w.runFor(2 * second)
				backUp(restored)
				w.runFor(2 * second)
				lost := w.must(restored[0], "price", gateway.Op{Kind: gateway.Set, Value: []byte("455")}).Token
				w.restoreWhole(restored)
				startAll(restored)
				w.runFor(3 * second)
				absence.begin(absent)
				defer w.cutBetween(w.machines[2:3], restored)()
				mend()
				w.runFor(3 * second)
				defer w.isolateRegion(1)()
				absence.end(absent)
				w.expectOnlyRefused(absent, lost)
			})
		})
	}
}
