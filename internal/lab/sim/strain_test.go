package sim

import "testing"

// A node's rounds are bounded by its work, and random schedules give it too little
// for the longest.
func TestBusyNodesInLongRounds(t *testing.T) {
	for _, scenario := range []Scenario{Chaos, Outage} {
		t.Run(string(scenario), func(t *testing.T) {
			adjust := func(p *plan) {
				p.strained, p.shards, p.hops, p.faultGap = true, 2, 25, 200*ms
				p.tuning.FullRound = 1 << 20 // or so much work would shorten the rounds again
			}
			direct(t, scenario, []int{4, 3}, adjust, func(w *world) {
				for _, m := range w.regions[0] {
					w.load(m, 100, 250)
				}
				first := w.machines[0]
				first.wait, first.waitEnds = ms, w.now+w.length
				w.runFor(w.length / 2)
				if want := 2 * w.tuning.Heartbeat; first.round < want {
					w.failf("a busy node's rounds last %v, want %v or more", first.round.Duration(), want.Duration())
				}
				w.startClients()
				w.startFaults()
				w.runFor(w.length)
			})
		})
	}
}
