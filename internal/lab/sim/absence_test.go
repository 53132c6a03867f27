package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func TestAReplicaThatOutlastsTheLogsCopiesOnlyWhatChanged(t *testing.T) {
	for name, leave := range map[string]func(*world, *machine){
		"stopped": func(w *world, m *machine) { m.stop(ms); w.after(4*second, m.start) },
		"cut off": func(w *world, m *machine) { w.cutPipes(4*second, pipesBetween([]*machine{m}, w.machines)...) },
	} {
		t.Run(name, func(t *testing.T) {
			shortLogs := func(p *plan) { p.tuning.LogBytes, p.tuning.Grace = 1, 400*ms }
			direct(t, Chaos, []int{3}, shortLogs, func(w *world) {
				const keys, size = 100, 1000
				peer, absent := w.machines[0], w.machines[2]
				for i := range keys {
					w.await(peer, &gateway.Op{Kind: gateway.Set, Keys: [][]byte{fmt.Appendf(nil, "old:%d", i)}, Value: make([]byte, size)})
				}
				w.set(peer, hold, newSession())
				w.set(peer, fare, newSession())
				w.runFor(5 * second)
				leave(w, absent)
				w.runFor(second)
				writer := w.set(peer, fare, newSession())
				w.runFor(4 * second)
				w.awaitReady()
				status := absent.node.Status()
				if copied, held := status.Counters.CopiedBytes, status.Replicas[0].Keys; copied == 0 || copied >= size || held != keys+2 {
					w.failf("%v copied %d bytes, and has %d keys", absent, copied, held)
				}
				w.get(absent, fare, writer)
				w.get(absent, hold, writer)
			})
		})
	}
}
