package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// These stories of scopes show bugs that are still open; see open_test.go.

// The scope's regions have parted, and the outsider cannot wait for them as long as it would take to know that.
func TestAVisitorThatReadsAsAScopesRegionsPartWritesSomewhere(t *testing.T) {
	expectFailure(t, "a change of region as a cut begins", "refused", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider, left := w.regions[0][0], w.regions[2][0]
		w.scopeBeyondOutsider()
		defer w.cutBetween(w.regions[1], w.regions[2])()
		visitor := w.set(left, 0, newSession())
		w.runFor(30 * ms)
		w.set(outsider, 2, newSession())
		w.runFor(20 * ms)
		visitor = w.get(outsider, 2, visitor).session
		defer w.isolateRegion(2)()
		if w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 3, outsider, visitor, nil)).op.Err != nil {
			w.set(left, 3, visitor)
		}
	})
}
