package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// atThePeak has the intervals of a machine that keeps long rounds.
func atThePeak(p *plan) { p.tuning.Heartbeat, p.tuning.Stream = 16*ms, 48*ms }

func (w *world) repairs() (by [len(replica.CauseNames)]uint64) {
	for _, m := range w.machines {
		for why, n := range m.counters().RepairsBy {
			by[why] += n
		}
	}
	return by
}

// The three streams of a group arrive at different moments, and sessions that change region wait for them.
func TestStreamsThatAreOutOfStepCauseNoRepair(t *testing.T) {
	flow(t, []int{3, 3, 3}, atThePeak, func(w *world) {
		for _, m := range w.machines {
			w.load(m, 1e6, 3*ms)
			for _, p := range m.links() {
				if p.to.region != m.region {
					p.lag += w.between(0, 40*ms)
				}
			}
		}
		w.clients, w.hops, w.think = 20, 10, 5*ms
		w.runFor(second)
		w.startClients()
		before, waited := w.repairs(), w.machines[0].counters().WaitMicros
		w.runFor(5 * second)
		if w.machines[0].counters().WaitMicros == waited {
			w.failf("no read waited")
		}
		if after := w.repairs(); after != before {
			w.failf("the repairs for %v went from %v to %v", replica.CauseNames, before, after)
		}
	})
}
