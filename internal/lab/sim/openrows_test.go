package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// These stories of fills show bugs that are still open; see expectFailure.

func TestAWriteThatAFillHasSteppedOverIsShown(t *testing.T) {
	expectFailure(t, "an ID that all but equals another", `the key has ""`, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		id := stamp.Version{Time: m.clock(), Rand: 1}
		del := w.must(m, "price", node.Op{Kind: node.Del, ID: id})
		miss := w.must(m, "price", node.Op{Kind: node.Get, Load: new(wire.LoadOptions), Token: del.Token})
		w.must(m, "price", node.Op{Kind: node.Fill, Value: []byte("399"), Token: miss.Token, Ticket: miss.Results[0].Ticket})
		w.must(m, "price", node.Op{Kind: node.Set, Value: []byte("455"), ID: id.Plus(2)})
		if got := w.must(m, "price", node.Op{Kind: node.Get, Plain: true}).Results[0]; string(got.Value) != "455" {
			w.failf("the key has %q", got.Value)
		}
	})
}

// The other region has the commit record but not the delete, so its finisher's value passes for a rival.
func TestAnAtomicWriteThatIsFinishedBehindACutErasesNoLaterFill(t *testing.T) {
	expectFailure(t, "a fill erased by an older atomic write", "got w[-1], not", Chaos, []int{4, 3}, asItIs, func(w *world) {
		w.keys[0].fills = true
		_, holder, mendEntry := w.leaveUnapplied()
		defer mendEntry()
		w.runFor(50 * ms)
		mend := w.isolateRegion(1)
		fill := w.missAndFill(holder, w.ask(w.issue(node.Op{Kind: node.Del, Plain: true}, 0, holder, newSession(), nil)))
		w.runFor(2 * second)
		if w.get(holder, 0, fill.session).got[0] != fill.write.number {
			w.failf("the fill is gone before the healing")
		}
		mend()
		w.runFor(3 * second)
		w.shows(w.get(holder, 0, fill.session), fill.write.number)
	})
}
