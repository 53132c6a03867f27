package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestCopiesOfAnAtomicSetEraseNoFillWhileClocksAreParted(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, slowHeartbeat, func(w *world) {
		m, _, mend := w.partClocks()
		changes := []gateway.Change{{Key: fareKey, Value: []byte("399"), TTL: 200 * ms}, {Key: holdKey, Value: []byte("12A")}}
		write := gateway.Op{Kind: gateway.Atomic, Changes: changes, ID: stamp.Version{Time: m.clock(), Rand: 1}}
		w.must(m, "", write)
		w.runFor(second)
		fill := w.loadRow(m, "fare", "455")
		filled := func() bool {
			return w.must(m, "fare", gateway.Op{Kind: gateway.Get, Token: fill.Token}).Results[0].Found
		}
		if w.runFor(second); !filled() {
			w.failf("the fill was not taken")
		}
		for i := 1; i <= 6; i++ {
			w.must(w.machines[i%3], "", write)
			if w.runFor(second); !filled() {
				w.failf("the fill is gone after %d more copies", i)
			}
		}
		mend()
		w.runFor(8 * second)
	})
}
