package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// A write reaches two replicas late, and at different times. So for a while one shows it at a view at which the other
// rightly does not. The second mention of the key rides on a crowd, which is hedged apart from the first.
func TestASnapshotThatNamesAKeyTwiceShowsOneVersion(t *testing.T) {
	flow(t, []int{4}, asItIs, func(w *world) {
		entry, first := w.seatEntry()
		var other, writer *machine
		for _, m := range w.machines {
			if m != entry && m != first {
				other, writer = writer, m
			}
		}
		writer.pipeTo(entry.id).lag = 500 * ms
		var reads []*gateway.Op
		for i := range 400 {
			for _, p := range []*pipe{writer.pipeTo(first.id), writer.pipeTo(other.id)} {
				p.lag = w.between(20*ms, 60*ms)
			}
			for _, p := range []*pipe{entry.pipeTo(first.id), entry.pipeTo(other.id)} {
				p.lag = w.between(0, 20*ms)
			}
			op := w.seatOp(gateway.Set, []byte{byte(i), byte(i >> 8)})
			op.Done = func(*gateway.Op) {}
			writer.submit(&op)
			for range 5 {
				reads = append(reads, entry.together(gateway.Op{Keys: [][]byte{seat, seat}})...)
				w.runFor(ms)
			}
		}
		for _, p := range pipesBetween(w.machines, w.machines) {
			p.lag = 0
		}
		w.awaitAll(reads)
		answered := 0
		for _, op := range reads {
			if op.Err != nil {
				continue
			}
			if answered++; string(op.Results[0].Value) != string(op.Results[1].Value) {
				w.failf("torn: one snapshot has %x and %x", op.Results[0].Value, op.Results[1].Value)
			}
		}
		if answered < len(reads)/2 {
			w.failf("only %d of %d reads were answered", answered, len(reads))
		}
	})
}
