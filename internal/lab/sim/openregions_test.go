package sim

import (
	"testing"
)

// These stories of several regions show bugs that are still open; see open_test.go.

// One shard's stream gets through for a little longer than the other's.
func TestASessionThatReadsAsACutBeginsIsServedSomewhere(t *testing.T) {
	expectFailure(t, "a change of region as a cut begins", "served nowhere", Chaos, []int{6, 6}, twoShards, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.runFor(second)
		defer w.cutBetween(east[:3], west)()
		defer w.cutBetween(east[3:], west[:3])()
		left := w.set(east[3], 3, w.set(east[0], 0, newSession()))
		w.runFor(30 * ms)
		defer w.cutBetween(east[3:], west[3:])()
		w.set(west[3], 1, newSession())
		w.runFor(30 * ms)
		read := w.get(west[3], 1, left)
		served := func(m *machine) bool {
			return w.ask(&call{m: m, keys: []int{0, 1}, session: read.session}).op.Err == nil
		}
		if !served(east[0]) && !served(west[0]) {
			w.failf("the session is served nowhere")
		}
	})
}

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
