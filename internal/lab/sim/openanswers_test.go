package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// These stories show wrong answers that are still open; see open_test.go.

func TestAWriteOutlivesAFillThatHasSteppedOverItsID(t *testing.T) {
	expectFailure(t, "IDs that almost agree", "the write is a miss", Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		id := stamp.Version{Time: m.clock(), Rand: 1}
		del := w.must(m, "price", gateway.Op{Kind: gateway.Del, ID: id})
		miss := w.must(m, "price", gateway.Op{Kind: gateway.Get, Load: new(wire.LoadOptions), Token: del.Token})
		w.must(m, "price", gateway.Op{Kind: gateway.Fill, Value: []byte("399"), Token: miss.Token, Ticket: miss.Results[0].Ticket})
		w.must(m, "price", gateway.Op{Kind: gateway.Set, Value: []byte("455"), ID: id.Plus(2)})
		if !w.must(m, "price", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Found {
			w.failf("the write is a miss")
		}
	})
}
