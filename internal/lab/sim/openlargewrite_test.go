package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Each coordinator admits a write while it has any headroom, whatever the write's size.
func TestLargeWritesFitTheHeadroomThatAdmitsThem(t *testing.T) {
	expectFailure(t, "a write larger than the headroom", "bytes of", Chaos, []int{3}, littleMemory, func(w *world) {
		for _, m := range w.machines {
			m.arenas[0].Charge(int(w.memory) * 3 / 4)
		}
		w.runFor(200 * ms)
		for _, m := range w.machines {
			m.submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{fmt.Append(nil, m)}, Value: make([]byte, keyspace.MaxValueBytes), Done: func(*gateway.Op) {}})
		}
		w.watchMemory(second, func() {})
		for _, m := range w.machines {
			m.arenas[0].Charge(-int(w.memory) * 3 / 4)
		}
	})
}
