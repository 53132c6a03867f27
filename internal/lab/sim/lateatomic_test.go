package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// Dating the write by its arrival lengthens its TTL, which then takes another byte in its record.
func TestTheLargestTransactionIsKeptAfterAStall(t *testing.T) {
	change := node.Change{Key: []byte("k"), TTL: 1048 * ms, Value: []byte(testutil.Noise("v", keyspace.MaxValueBytes-11))}
	if size := len(wire.EncodeChanges([]node.Change{change})); size != keyspace.MaxValueBytes {
		t.Fatalf("the transaction has %d bytes, which is not the limit", size)
	}
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		stalled := w.machines[0]
		w.runFor(4 * second)
		stalled.pause()
		arrived := stalled.mono()
		w.runFor(40 * ms)
		stalled.resume()
		w.must(stalled, "k", node.Op{Kind: node.Atomic, Plain: true, ArrivedBy: arrived, Changes: []node.Change{change}})
		for _, m := range w.machines {
			if got := w.must(m, "k", node.Op{Kind: node.Get, Plain: true}).Results[0].Value; string(got) != string(change.Value) {
				w.failf("the value has %d bytes", len(got))
			}
		}
	})
}

func TestAtomicWritesThatYieldInAStallGiveTheirTurnsBack(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		changes := []node.Change{{Key: fareKey, Value: []byte("399")}, {Key: []byte("hold"), Value: []byte("12A")}}
		overtake := func() {
			w.machines[1].submit(&node.Op{Kind: node.Set, Keys: [][]byte{fareKey}, Value: []byte("455"), Done: func(*node.Op) {}})
		}
		for range 4 {
			if fare, err := w.afterAStall(node.Op{Kind: node.Atomic, SideBySide: true, Changes: changes}, overtake, func() {}); fare != "455" || err == nil {
				w.failf("the fare is %q, and the late write gave %v", fare, err)
			}
		}
		m := w.machines[0]
		w.must(m, "hold", node.Op{Kind: node.Atomic, ID: stamp.Version{Time: m.present(), Rand: 1}, Changes: changes})
	})
}
