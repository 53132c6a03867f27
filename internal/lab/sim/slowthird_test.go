package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The third replica has always caught up by the next write. Each acknowledgement is also judged by requireSecure.
func TestWritesDoNotWaitForAThirdReplicaThatIsAlwaysSlow(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.syncAlways, p.syncTime = false, ms }, func(w *world) {
		w.runFor(second)
		const writes, lag = 10, 40 * ms
		mean := func() (sum stamp.Time) {
			for range writes {
				began := w.now
				w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 0, w.machines[0], newSession(), nil)))
				sum += w.now - began
				w.runFor(2 * lag)
			}
			return sum / writes
		}
		healthy := mean()
		w.machines[2].pipes[0].lag += lag
		mean()
		if slow := mean(); slow > healthy+2*ms {
			w.failf("a write takes %v, and took %v", slow.Duration(), healthy.Duration())
		}
	})
}
