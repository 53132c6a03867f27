package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// These stories show what is still open around fills; see open_test.go.

// The bound's fixed 200 MiB are left out, since they only put this off. Without a lease, the same deletes fit.
func TestDeletesOfAbsentKeysUnderALeaseKeepWithinTheDisk(t *testing.T) {
	const limit, rounds, pause = 16 << 20, 4, 5 * second
	expectToPassBound(t, "may take", []int{3}, func(p *plan) { slowHeartbeat(p); p.memory, p.tuning.Grace = limit, second }, func(w *world) {
		m := w.machines[0]
		w.retain(m, w.now+10*rounds*pause)
		for round := range rounds {
			for i := range limit / 2 / keyspace.MaxKeyBytes {
				w.must(m, fmt.Sprintf("%d%0*d", round, keyspace.MaxKeyBytes-1, i), gateway.Op{Kind: gateway.Del})
			}
			// The state is in the journal twice as a checkpoint ends.
			if disk := 2 * m.node.CheckpointBytes(); disk > 3*limit {
				w.failf("%v may take %d%% of its memory limit on disk", m, 100*disk/limit)
			}
			w.runFor(pause)
		}
	})
}
