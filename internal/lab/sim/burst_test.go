package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// burst submits atomic writes of two keys all at once, and fails unless each is acknowledged.
func (w *world) burst(m *machine, writes int, keysOf func(write int) [2][]byte) {
	ended := 0
	for i := range writes {
		keys := keysOf(i)
		m.submit(&gateway.Op{
			Kind: gateway.Atomic, ID: stamp.Version{Time: w.now + w.offset, Rand: w.Uint64()},
			Changes: []gateway.Change{{Key: keys[0]}, {Key: keys[1]}},
			Done: func(op *gateway.Op) {
				if ended++; op.Err != nil {
					w.failf("write %d of a burst was refused: %v", i, op.Err)
				}
			},
		})
	}
	if !w.runUntil(w.now+5*second, func() bool { return ended == writes }) {
		w.failf("%d of %d writes were answered", ended, writes)
	}
}

// The replicas say nothing for as long as such a burst may keep them busy.
func TestReplicasThatWorkThroughABurstAreWaitedFor(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		w.runFor(second)
		entry := w.outsider()
		for _, m := range w.machines {
			if m != entry {
				w.pauseFor(m, 150*ms)
			}
		}
		w.burst(entry, 1500, func(i int) [2][]byte { return [2][]byte{fmt.Append(nil, "fare", i), fmt.Append(nil, "hold", i)} })
	})
}
