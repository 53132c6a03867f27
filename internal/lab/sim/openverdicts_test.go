package sim

import (
	"slices"
	"testing"
)

// Only a write of an earlier release, which began before its past had arrived, shows the restore. The group
// acts on that once every node has spoken, and serves until then; see open_test.go.
func TestARestoredGroupThatHasServedForASecondGoesOn(t *testing.T) {
	expectFailure(t, "agreeing late after a restore", "has stopped again", Disaster, []int{3, 3}, twoShardsOverlookingCuts, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		unready := func() bool { return slices.ContainsFunc(east, func(m *machine) bool { return !m.ready() }) }
		w.runFor(second)
		backUp(east)
		mend := w.isolateRegion(0)
		w.runFor(second)
		w.set(west[0], sparedKey, w.set(east[0], doomedKey, newSession()))
		w.runFor(4 * second)
		w.restoreWhole(east)
		markCopied(east)
		startAll(east)
		w.runFor(3 * second)
		mend()
		w.runFor(convergeWithin)
		if !unready() && w.runUntil(w.now+verdictWithin, unready) {
			w.failf("the region has stopped again, over a second after the healing")
		}
	})
}
