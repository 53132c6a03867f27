package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/node"
	"github.com/waypoint-cache/waypoint/internal/topology"
)

// A seat takes a write, and leaves office before it hears the outcome. The other
// two are full by then.
func TestAWriteThatMayHaveLandedGetsNoOOM(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		leaver, peers, entry := w.machines[0], w.machines[1:3], w.machines[3]
		w.set(entry, 0, newSession())
		w.runFor(200 * ms)
		w.squeezed = true
		for _, m := range peers {
			m.pipes[leaver.index].lag = 150 * ms
			m.arena.Charge(memoryLimit)
			defer m.arena.Charge(-memoryLimit)
		}
		w.runFor(50 * ms)
		w.after(ms, func() {
			w.edit(0, func(region *topology.Region) { region.Groups[0][0].Next = topology.Claim{Node: leaver.id, Grant: 2} })
			leaver.learn(w.control.current)
		})
		w.expect(node.ErrTryAgain, w.ask(w.issue(node.Op{Kind: node.Set}, 0, entry, newSession(), nil)))
		for _, m := range peers {
			m.pipes[leaver.index].lag = 0
		}
	})
}
