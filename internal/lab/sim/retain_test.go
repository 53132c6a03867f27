package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// retain has m renew the retention lease ten times a second, until the end.
func (w *world) retain(m *machine, end stamp.Time) {
	if w.now >= end {
		return
	}
	m.whenRunning(func() {
		m.enter()
		m.submit(&gateway.Op{Kind: gateway.Retain, Done: func(*gateway.Op) {}})
		m.leave()
	})
	w.after(100*ms, func() { w.retain(m, end) })
}

func TestALeaseKeepsDeletesInEveryRegionUntilItLapses(t *testing.T) {
	for name, fault := range map[string]func(w *world){
		"no fault": func(*world) {},
		"restarts": func(w *world) {
			w.crashFor(w.regions[0][1], 300*ms)
			for _, m := range w.regions[1] {
				w.crashFor(m, 300*ms)
			}
		},
		"a cut that outlasts a lease": func(w *world) { w.after(2*second, w.isolateRegion(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.Grace = second }, func(w *world) {
				near, far := w.regions[0][0], w.regions[1][0]
				w.runFor(second)
				w.retain(near, w.now+7*second)
				w.must(far, "deleted", gateway.Op{Kind: gateway.Del})
				fault(w)
				w.runFor(6 * second)
				for _, m := range []*machine{near, far} {
					w.expectOfRow("skipped", m, "deleted")
					w.expectOfRow("taken", m, fmt.Sprint("through ", m))
				}

				// A new lease does not bring back what was purged after this one.
				w.runFor(5 * second)
				w.retain(near, w.now+second)
				w.runFor(200 * ms)
				for _, m := range []*machine{near, far} {
					w.expectOfRow("refused", m, "deleted")
				}
			})
		})
	}
}
