package sim

import (
	"testing"
)

// These stories of several regions show bugs that are still open; see open_test.go.

// The write could not be shown, and would go if the first region were lost.
func TestASessionLeavesARegionThatHasAGroupDown(t *testing.T) {
	expectFailure(t, "a group that is down", "refused", Chaos, []int{6, 6}, twoShards, func(w *world) {
		east := w.regions[0]
		w.runFor(second)
		for _, m := range east[:2] {
			w.pauseFor(m, second)
		}
		w.runFor(100 * ms)
		w.set(w.regions[1][3], 3, w.set(east[3], 1, newSession()))
	})
}

// An idle group reports so seldom that neither the floor nor its silence can come within a read's wait.
func TestASessionThatReadsAsACutBeginsBesideAnIdleGroupIsServedSomewhere(t *testing.T) {
	expectFailure(t, "a change of region as a cut begins", "served nowhere", Chaos, []int{6, 6}, twoShards, func(w *world) {
		w.hopUntilCut()
	})
}
