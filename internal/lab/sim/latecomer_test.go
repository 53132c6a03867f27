package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The third replica comes back within reach of only one of the two that have been serving,
// and so resumes from its disk. That must not pass for the start of the later history.
func TestAReplicaThatResumesLateDoesNotDateARestore(t *testing.T) {
	for unreached := range 2 {
		t.Run(fmt.Sprint("out of reach of replica ", unreached), func(t *testing.T) {
			direct(t, Disaster, []int{3}, twoShards, func(w *world) {
				restored, partner, third := w.machines[0], w.machines[1], w.machines[2]
				w.setSoon(restored, fare)
				w.runFor(second)
				partner.stop(ms)
				w.runFor(ms)
				backUp(w.machines[:1])
				before := w.setSoon(restored, fare)
				w.runFor(second)
				third.stop(ms)
				w.restoreWhole(w.machines[:1])
				startAll(w.machines[:2])
				w.endWait(restored)
				first := w.setSoon(restored, hold)
				after := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, hold, restored, first.session, nil))
				w.runFor(second)
				w.separate("cut", w.machines[2:], w.machines[unreached:][:1], w.between(160*ms, 600*ms))
				third.start()
				w.expectEverywhere(before, after)
			})
		})
	}
}
