package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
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

// The third region is next door and a little nearer, so its reports are often newer than those of local peers.
func TestAStarvedMachineCausesNoDetour(t *testing.T) {
	nextDoor := func(p *plan) {
		atThePeak(p)
		p.wan = [maxRegions][maxRegions]stamp.Time{{0, 70 * ms, 3 * ms}, {70 * ms, 0, 40 * ms}, {3 * ms, 40 * ms, 0}}
	}
	for name, h := range map[string]hunger{"in fits": {100 * ms, 20 * ms, 50 * ms}, "steadily": {40 * ms, 50 * ms, 300 * ms}} {
		t.Run(name, func(t *testing.T) {
			starved(t, h, nextDoor, func(w *world, _ *machine, feed func()) {
				defer feed()
				w.runFor(3 * second)
				before := w.repairs()
				w.fewRepeats(2, func() { w.runFor(6 * second) })
				after := w.repairs()
				if after[replica.Detour] > before[replica.Detour] || after[replica.Outrun] > before[replica.Outrun]+12 {
					w.failf("the repairs for %v went from %v to %v", replica.CauseNames, before, after)
				}
			})
		})
	}
}
