package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// await runs an Op that the oracle knows nothing of to its end.
func (w *world) await(m *machine, op *gateway.Op) *gateway.Op {
	ended, then := false, op.Done
	op.Done = func(op *gateway.Op) {
		if ended = true; then != nil {
			then(op)
		}
	}
	if m.submit(op); !w.runUntil(w.now+5*second, func() bool { return ended }) {
		w.failf("never answered: an Op of kind %d", op.Kind)
	}
	return op
}

// outsider returns a node that does not hold the first shard, once its links are open.
func (w *world) outsider() *machine {
	m := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !m.holds(0) })]
	w.get(m, 0, newSession())
	return m
}

// The entry server is cut off as it acknowledges the write, whose values stay in the commit record.
func TestListingsAndAnAtomicWriteThatIsLeftOpen(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		w.runFor(second)
		m, entry := w.machine(w.groups(0)[0][0].Holder.Node), w.outsider()
		w.await(m, &gateway.Op{Kind: gateway.Set, Keys: [][]byte{[]byte("hold")}, Value: []byte("12A")})
		var mend func()
		w.await(entry, &gateway.Op{
			Kind: gateway.Atomic, ID: stamp.Version{Time: w.now + w.offset + 50*ms, Rand: 1},
			Changes: []gateway.Change{{Key: []byte("fare"), Value: []byte("455")}, {Key: []byte("seat"), Value: []byte("12A")}, {Key: []byte("hold"), Delete: true}},
			Done:    func(*gateway.Op) { mend = w.cutBetween([]*machine{entry}, w.machines) },
		})
		listed := w.await(m, &gateway.Op{Kind: gateway.Scan, Plain: true}).Results
		if len(listed) != 3 || slices.ContainsFunc(listed, func(r gateway.Result) bool { return r.Found }) {
			w.failf("a listing vouches for marked keys, or leaves them out: %v", listed)
		}
		if count := w.await(m, &gateway.Op{Kind: gateway.Count, Plain: true}); count.Err != nil || count.Cursor != 2 {
			w.failf("%d keys were counted: %v", count.Cursor, count.Err)
		}
		mend()
	})
}
