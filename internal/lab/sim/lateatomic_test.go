package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// Dating the write by its arrival lengthens its TTL, which then takes another byte in its record.
func TestTheLargestTransactionIsKeptAfterAStall(t *testing.T) {
	change := gateway.Change{Key: []byte("k"), TTL: 1048 * ms, Value: []byte(testutil.Noise("v", keyspace.MaxValueBytes-11))}
	if size := len(wire.EncodeChanges([]gateway.Change{change})); size != keyspace.MaxValueBytes {
		t.Fatalf("the transaction has %d bytes, which is not the limit", size)
	}
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		stalled := w.machines[0]
		w.runFor(4 * second)
		stalled.pause()
		arrived := stalled.mono()
		w.runFor(40 * ms)
		stalled.resume()
		w.must(stalled, "k", gateway.Op{Kind: gateway.Atomic, Plain: true, Place: gateway.Place{ArrivedBy: arrived}, Changes: []gateway.Change{change}})
		for _, m := range w.machines {
			if got := w.must(m, "k", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Value; string(got) != string(change.Value) {
				w.failf("the value has %d bytes", len(got))
			}
		}
	})
}

func TestAtomicWritesThatYieldInAStallGiveTheirTurnsBack(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		changes := []gateway.Change{{Key: fareKey, Value: []byte("399")}, {Key: []byte("hold"), Value: []byte("12A")}}
		overtake := func() {
			w.machines[1].submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{fareKey}, Value: []byte("455"), Done: func(*gateway.Op) {}})
		}
		for range 4 {
			if fare, err := w.afterAStall(gateway.Op{Kind: gateway.Atomic, Place: gateway.Place{SideBySide: true}, Changes: changes}, overtake, func() {}); fare != "455" || err == nil {
				w.failf("the fare is %q, and the late write gave %v", fare, err)
			}
		}
		m := w.machines[0]
		w.must(m, "hold", gateway.Op{Kind: gateway.Atomic, ID: stamp.Version{Time: m.present(), Rand: 1}, Changes: changes})
	})
}
