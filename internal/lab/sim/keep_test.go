package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The last writes have yet to reach the other region, which can get them only from the logs.
func TestNodesThatRestartTogetherKeepEveryWriteAndCopyNothing(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		const keys = 40
		last := new(gateway.Op)
		for i := range keys {
			if i == keys/2 {
				w.runFor(second)
			}
			last = w.must(w.machines[0], fmt.Sprint(i), gateway.Op{Kind: gateway.Set, Value: []byte("399"), Token: last.Token})
		}
		for _, m := range w.machines {
			m.stopAsPlanned()
		}
		w.runFor(300 * ms)
		for _, m := range w.machines {
			m.start()
		}
		w.runFor(3 * second)
		for _, m := range w.machines {
			for i := range keys {
				if !w.must(m, fmt.Sprint(i), gateway.Op{Kind: gateway.Get, Token: last.Token}).Results[0].Found {
					w.failf("%v lacks key %d", m, i)
				}
			}
			if copies := m.node.Status().Counters.Copies; copies > 0 {
				w.failf("%v made %d copies", m, copies)
			}
		}
		if kept := w.result.Counts["restarts that kept the memory"]; kept != int64(len(w.machines)) {
			w.failf("only %d nodes kept their memory", kept)
		}
	})
}
