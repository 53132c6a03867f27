package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// In these races a key that has a loader may become a miss. It never shows the older value, and the next load is cached.

func TestAWriteThatAFillHasSteppedOverEndsThatFill(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		w.part(w.regions[0], w.regions[1], 400*ms) // a replica that had the fill would refuse the write
		id := stamp.Version{Time: m.clock(), Rand: 1}
		del := w.must(m, "price", gateway.Op{Kind: gateway.Del, ID: id})
		miss := w.must(m, "price", gateway.Op{Kind: gateway.Get, Load: new(wire.LoadOptions), Token: del.Token})
		w.must(m, "price", gateway.Op{Kind: gateway.Fill, Value: []byte("399"), Token: miss.Token, Ticket: miss.Results[0].Ticket})
		w.must(w.regions[1][0], "price", gateway.Op{Kind: gateway.Set, Value: []byte("455"), ID: id.Plus(2)})
		w.runFor(400*ms + convergeWithin)
		if got := w.must(m, "price", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0]; got.Found && string(got.Value) != "455" {
			w.failf("the key has %q", got.Value)
		}
		w.expectThrough(m, w.loadRow(m, "price", "455").Token, "455")
	})
}

// The other region has the commit record but not the delete, so its finisher's value passes for a rival.
func TestAnAtomicWriteThatIsFinishedBehindACutNeverReplacesALaterFill(t *testing.T) {
	direct(t, Chaos, []int{4, 3}, asItIs, func(w *world) {
		w.keys[0].fills = true
		_, holder, mendEntry := w.leaveUnapplied()
		defer mendEntry()
		w.runFor(50 * ms)
		mend := w.isolateRegion(1)
		fill := w.missAndFill(holder, w.ask(w.issue(gateway.Op{Kind: gateway.Del, Plain: true}, 0, holder, newSession(), nil)))
		w.runFor(2 * second)
		if w.get(holder, 0, fill.session).got[0] != fill.write.number {
			w.failf("the fill is gone before the healing")
		}
		mend()
		w.runFor(3 * second)
		if w.get(holder, 0, fill.session).got[0] == oracle.Miss {
			fill = w.missAndFill(holder, fill)
		}
		w.shows(w.get(holder, 0, fill.session), fill.write.number)
	})
}
