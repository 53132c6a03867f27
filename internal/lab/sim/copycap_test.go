package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestARebuildKeepsToAnOperatorsCapAndTellsItsProgress(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		for i := range 1024 { // 4 s at the least cap
			key := fmt.Sprint(i)
			w.must(w.machines[1], key, gateway.Op{Kind: gateway.Set, Value: []byte(testutil.Noise(key, 4096))})
		}
		w.runFor(second)
		m := w.machines[0]
		m.stop(ms)
		m.disk.batches, m.disk.whole, m.damaged = nil, false, true
		m.start()
		m.node.CapCopies(node.CopiesPaused)
		if w.runFor(5 * second); m.node.Status().Counters.CopiedBytes > 0 || m.node.Copies() != (node.Copies{Shards: 1, Cap: node.CopiesPaused}) {
			w.failf("paused, it has %+v", m.node.Copies())
		}
		m.node.CapCopies(node.MinCopyCap)
		w.runFor(3 * second)
		if c := m.node.Copies(); c.Done < 0.6 || c.Done > 0.9 || c.Left < second/2 || c.Left > 3*second {
			w.failf("three quarters of the way, it has %+v", c)
		}
		if w.runFor(2 * second); !m.node.Status().Ready || m.node.Copies().Shards > 0 {
			w.failf("in the end it has %+v", m.node.Copies())
		}
	})
}
