package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Each minute's tombstones fit the disk, and so do two minutes'.
func TestTombstonesThatALeaseKeepsCountAgainstTheDisk(t *testing.T) {
	const limit, bound = 16 << 20, 3*16<<20 + 200<<20
	t.Parallel()
	err := playStory(0, Chaos, []int{3}, func(p *plan) { slowHeartbeat(p); p.memory = limit }, func(w *world) {
		m := w.machines[0]
		w.retain(m, w.now+150*second)
		for minute, want := range []error{nil, nil, gateway.ErrOOM} {
			if sent, err := w.setMany(m, bound/9/keyspace.MaxKeyBytes, keyspace.MaxKeyBytes, ms, 1); !errors.Is(err, want) {
				w.failf("in minute %d, %d short-lived keys gave %v", minute, sent, err)
			}
			w.runFor(64 * second)
		}
		w.runFor(20 * second)
		if op := w.do(m, "fare", gateway.Op{Kind: gateway.Set}); op.Err != nil {
			w.failf("after the lease, a write gave %v", op.Err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
