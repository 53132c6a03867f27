package sim

import (
	"testing"
)

// These stories of scopes show bugs that are still open; see open_test.go.

// No node remembers where the floor was held.
func TestAScopeOutlastsADeadRegionAndAnOutsidersRestartBehindACut(t *testing.T) {
	expectFailure(t, "a scope that nobody hears", "get k[3] got", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		resident, wrote := w.scopeBeyondOutsider()
		w.dieWritingTheScope()
		w.runFor(second)
		mend := w.isolateRegion(0)
		stopAll(w.regions[0])
		startAll(w.regions[0])
		w.runFor(5 * second)
		mend()
		w.expectScopeWhole(resident, wrote)
	})
}

// Its next write could not be shown, and would go with the region that took the first.
func TestASessionWritesOnAfterAFarWriteToADyingRegion(t *testing.T) {
	expectFailure(t, "a far call just before a cut", "refused", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		w.scopeBeyondOutsider()
		wrote := w.set(outsider, 0, newSession())
		defer w.isolateRegion(1)()
		w.runFor(second)
		w.set(outsider, 2, wrote)
	})
}
