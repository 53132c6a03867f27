package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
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

// Its write has reached the outsider, and not the scope's other region.
func TestAVisitorThatReadsAsAScopesRegionIsCutOffWritesSomewhere(t *testing.T) {
	expectFailure(t, "a change of region as a cut begins", "refused", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider, left := w.regions[0][0], w.regions[2][0]
		w.scopeBeyondOutsider()
		visitor := w.set(left, 0, newSession())
		w.runFor(30 * ms)
		defer w.isolateRegion(2)()
		w.set(outsider, 2, newSession())
		w.runFor(20 * ms)
		visitor = w.get(outsider, 2, visitor).session
		if w.ask(w.issue(node.Op{Kind: node.Set}, 3, outsider, visitor, nil)).op.Err != nil {
			w.set(left, 3, visitor)
		}
	})
}

// The other regions have no room for the writes that wait, so they show them, and the scope lacks some.
func TestAScopeOutlastsAPartingThatOverflowsADisk(t *testing.T) {
	spills := func(p *plan) { nearerOutsider(p); tight(p) }
	expectFailure(t, "no room for writes that wait", "gave LOST", Chaos, []int{3, 3, 3}, spills, func(w *world) {
		resident, wrote := w.scopeBeyondOutsider()
		w.cutBetween(w.regions[2], w.regions[1])
		w.set(w.regions[2][0], 0, newSession())
		for range 200 {
			w.regions[2][0].submit(&node.Op{Kind: node.Set, Keys: [][]byte{[]byte("busy")}, Value: fillerValue([]byte("busy")), Done: func(*node.Op) {}})
			w.runFor(20 * ms)
		}
		w.severLastRegion()
		w.expectScopeWhole(resident, wrote)
	})
}
