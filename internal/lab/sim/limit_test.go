package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The heartbeat stretches while the read waits, so no tick falls near its deadline.
func TestAReadIsRefusedInTimeThoughRoundsBeginMeanwhile(t *testing.T) {
	longRounds := func(p *plan) { p.tuning.FullRound = 1 << 20 } // however much work the node has
	direct(t, Chaos, []int{3}, longRounds, func(w *world) {
		m := w.machines[0]
		w.load(m, 100, 50)
		w.runFor(second)
		for _, other := range w.machines[1:] {
			other.pause()
		}
		for range 20 {
			m.wait, m.waitEnds, w.strained = 0, w.now+second, true
			w.runFor(100 * ms)
			var c *call
			answered := true
			for ; answered; w.runFor(ms) { // in an outage, only a trial waits
				c = &call{m: m, op: gateway.Op{Plain: true}, keys: []int{0}, session: newSession(), then: func(*call) { answered = true }}
				answered = false
				w.send(c, 0)
			}
			w.after(w.between(0, 20*ms), func() { m.wait = ms })
			if w.runUntil(w.now+second, func() bool { return answered }); !c.op.TimedOut() || m.round == 0 {
				w.failf("%v gave %v in rounds of %v", c, c.op.Err, m.round.Duration())
			}
		}
		for _, other := range w.machines[1:] {
			other.resume()
		}
	})
}
