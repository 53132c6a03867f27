package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// retain has m renew the retention lease ten times a second, until the end.
func (w *world) retain(m *machine, end stamp.Time) {
	if w.now >= end {
		return
	}
	m.whenRunning(func() {
		m.enter()
		m.submit(&node.Op{Kind: node.Retain, Done: func(*node.Op) {}})
		m.leave()
	})
	w.after(100*ms, func() { w.retain(m, end) })
}

// fillOfRow sends a fill of a row that was read at a time, when so many writes had been issued.
func (w *world) fillOfRow(m *machine, key int, at stamp.Time, writes int) *call {
	read := oracle.Moment{Writes: writes, Clock: stamp.Never}
	return w.ask(w.issue(node.Op{Kind: node.Fill, Ticket: node.Ticket{At: at}}, key, m, newSession(), &read))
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
				const deleted, other = 0, 1
				near, far := w.regions[0][0], w.regions[1][0]
				w.runFor(second)
				began, writes := near.clock(), len(w.writes)
				w.retain(near, w.now+7*second)
				w.expect(nil, w.ask(w.issue(node.Op{Kind: node.Del}, deleted, far, newSession(), nil)))
				fault(w)
				w.runFor(6 * second)
				for _, m := range []*machine{near, far} {
					w.expect(node.ErrStale, w.fillOfRow(m, deleted, began, writes))
					w.expect(nil, w.fillOfRow(m, other, began, writes))
				}

				// A new lease does not bring back what was purged after this one.
				w.runFor(5 * second)
				w.retain(near, w.now+second)
				w.runFor(200 * ms)
				for _, m := range []*machine{near, far} {
					w.expect(node.ErrBadID, w.fillOfRow(m, deleted, began, writes))
				}
			})
		})
	}
}
