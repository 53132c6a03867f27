package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// An ID must give the same version in every region that takes it, also while one
// has met a region that is hours ahead and another has not.
func TestALateCopyUndoesNothingWhileRegionsDisagreeOnTheTime(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
		met, fast, apart := w.regions[0], w.regions[1], w.regions[2]
		mendApart, mendFast := w.isolateRegion(2), w.cutBetween(met, fast)
		rebootAll(fast)
		stepClocks(fast, 8*hour)
		fast[0].trustsClock = true
		startAll(fast)
		w.endWait(fast[0])
		w.awaitReady()
		mendFast()
		w.runFor(3 * second)

		op := gateway.Op{Kind: gateway.Set, ID: stamp.Version{Time: apart[0].clock(), Rand: 1}}
		first := w.ask(w.issue(op, 0, apart[0], newSession(), nil))
		w.expect(nil, first)
		later := w.set(apart[0], 0, first.session)
		first.write.Past.Regions |= 1 << met[0].region
		w.ask(&call{m: met[0], op: op, keys: first.keys, write: first.write, session: newSession(), repeat: true})

		mendApart()
		w.runFor(3 * second)
		for _, m := range w.machines {
			w.shows(w.get(m, 0, later), w.lastWrite())
		}
	})
}
