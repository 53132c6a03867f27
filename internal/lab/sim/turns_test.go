package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The second key's replicas are slow to begin, so the first has marks of writes that cannot commit yet.
func TestABurstOfAtomicWritesToOneKeyGetsThrough(t *testing.T) {
	direct(t, Chaos, []int{6}, func(p *plan) { p.shards = 2 }, func(w *world) {
		w.runFor(second)
		keys := [2][]byte{w.keyIn(0, "fare"), w.keyIn(1, "hold")}
		for _, s := range w.groups(0)[1] {
			w.pauseFor(w.machine(s.Holder.Node), 40*ms)
		}
		w.burst(w.machine(w.groups(0)[0][0].Holder.Node), mvcc.MaxMarks, func(int) [2][]byte { return keys })
	})
}
