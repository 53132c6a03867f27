package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A key's history keeps no version of a beaten write, so its copy passes for another; see open_test.go.
func TestACopyOfADeletedSetErasesNoLaterFill(t *testing.T) {
	expectFailure(t, "a fill erased by a late copy", "the fill is gone", Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		set := node.Op{Kind: node.Set, Value: []byte("399"), ID: stamp.Version{Time: m.clock(), Rand: 1}}
		w.must(m, "fare", node.Op{Kind: node.Del, Token: w.must(m, "fare", set).Token})
		w.runFor(second)
		fill := w.loadRow(m, "fare", "455")
		filled := func() bool { return w.must(m, "fare", node.Op{Kind: node.Get, Token: fill.Token}).Results[0].Found }
		if w.runFor(second); !filled() {
			w.failf("the fill was not taken")
		}
		w.must(m, "fare", set)
		if w.runFor(second); !filled() {
			w.failf("the fill is gone")
		}
	})
}
