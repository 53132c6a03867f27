package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestABurstOfAtomicWritesToOneKeyGetsThrough(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		w.runFor(second)
		w.burst(w.outsider(), mvcc.MaxMarks, func(int) string { return "" })
	})
}
