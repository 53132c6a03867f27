package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Each load fits the disk with no lease. Beside one, it must still fit, and no write may be refused.
func TestALeaseGivesWayToTheDisk(t *testing.T) {
	const (
		limit, bound = 16 << 20, 3*16<<20 + 200<<20
		keyBytes     = 950
		// A minute's records take three quarters of their budget.
		perSecond = bound / 11 / keyBytes / 60
		seconds   = 300
	)
	shortLived := gateway.Op{Kind: gateway.Set, TTL: ms}
	for name, c := range map[string]struct {
		op    gateway.Op
		every stamp.Time
		// onTop is half of what the manual adds to the bound for such a load.
		onTop int64
	}{
		"short-lived keys":       {shortLived, second, 0},
		"deletes of absent keys": {gateway.Op{Kind: gateway.Del}, second, 3 * 60 * perSecond * keyBytes},
		"fills every 30 s":       {shortLived, 30 * second, 0},
		"fills a minute apart":   {shortLived, 60*second + 200*ms, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := playStory(0, Chaos, []int{3}, func(p *plan) { slowHeartbeat(p); p.memory = limit }, func(w *world) {
				m, end := w.machines[0], w.now+seconds*second
				var renew func()
				renew = func() {
					w.retain(m, w.now+1)
					if w.now < end {
						w.after(c.every, renew)
					}
				}
				renew()
				for n := 0; w.now < end; w.runFor(second / perSecond) {
					op := c.op
					n++
					op.Keys = [][]byte{fmt.Appendf(nil, "%0*d", keyBytes, n)}
					op.Done = func(op *gateway.Op) {
						if op.Err != nil {
							w.failf("with %d s left, a write gave %v", (end-w.now)/second, op.Err)
						}
					}
					m.submit(&op)
					// The state is in the scratch file, and twice in the journal as a checkpoint ends.
					if disk := 3 * m.node.CheckpointBytes(); disk > bound+c.onTop {
						w.failf("%v may take %d MiB of disk", m, disk>>20)
					}
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
