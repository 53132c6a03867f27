package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Key 0 is kept in the second and third regions. The third writes it until it is cut off,
// and the first is nearer to it, so that hears from it for longer than the scope does.
func TestAScopesDeadRegionStallsNoOther(t *testing.T) {
	nearer := func(p *plan) { p.wan[1][2], p.wan[2][1], p.wan[0][2], p.wan[2][0] = 70*ms, 70*ms, 40*ms, 40*ms }
	direct(t, Chaos, []int{4, 3, 3}, nearer, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.runFor(second)
		w.propose(0, 1<<1|1<<2)
		w.awaitScopes()
		w.runFor(second)
		for i := range stamp.Time(40) {
			w.after(i*5*ms, func() { w.send(w.issue(node.Op{Kind: node.Set}, int(i%2), w.regions[2][0], newSession(), nil), 0) })
		}
		w.runFor(200 * ms)
		mend := w.isolateRegion(2)
		for _, restarted := range east {
			w.runFor(second)
			local := w.get(pick(w.dice, east...), 1, w.get(pick(w.dice, east...), 3, newSession()).session).session
			wrote := w.issue(node.Op{Kind: node.Set}, 2, east[0], local, nil)
			local = w.askWithin(promptly, wrote)
			w.runFor(200 * ms)
			w.expectShows(promptly, &call{m: west[0], keys: []int{2}, session: newSession()}, wrote)
			w.askWithin(readWithin, &call{m: east[0], keys: []int{0}, session: local})

			restarted.stop(20 * ms)
			w.after(50*ms, restarted.start)
		}
		mend()
		w.runFor(second)
	})
}
