package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// must is do for a call that has to succeed.
func (w *world) must(m *machine, key string, op gateway.Op) *gateway.Op {
	done := w.do(m, key, op)
	if done.Err != nil {
		w.failf("a call for %s gave %v", key, done.Err)
	}
	return done
}

func (w *world) loadRow(m *machine, key, row string) *gateway.Op {
	miss := w.must(m, key, gateway.Op{Kind: gateway.Get, ReadsThrough: true, Load: new(wire.LoadOptions)})
	return w.must(m, key, gateway.Op{Kind: gateway.Fill, Value: []byte(row), Token: miss.Token, Ticket: miss.Results[0].Ticket})
}

// partClocks cuts the third region off, and has the others leap without it.
func (w *world) partClocks() (near, far *machine, mend func()) {
	near, far = w.regions[0][0], w.regions[2][0]
	w.runFor(second)
	mend = w.isolateRegion(2)
	stepClocks(slices.Concat(w.regions[:2]...), 10*second)
	if !w.runUntil(w.now+30*second, func() bool { return near.clock() > far.clock()+5*second }) {
		w.failf("cluster time did not leap")
	}
	w.runFor(second)
	return near, far, mend
}

func TestAFillLosesToAWriteWhoseIDAllButEqualsTheDeletes(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		id := stamp.Version{Time: m.clock(), Rand: 1}
		del := w.must(m, "price", gateway.Op{Kind: gateway.Del, ID: id})
		miss := w.must(m, "price", gateway.Op{Kind: gateway.Get, Load: new(wire.LoadOptions), Token: del.Token})
		w.must(m, "price", gateway.Op{Kind: gateway.Set, Value: []byte("455"), ID: id.Plus(2)})
		w.runFor(100 * ms)
		fill := w.must(m, "price", gateway.Op{Kind: gateway.Fill, Value: []byte("399"), Token: miss.Token, Ticket: miss.Results[0].Ticket})
		if got := w.must(m, "price", gateway.Op{Kind: gateway.Get, Plain: true, Token: fill.Token}).Results[0]; string(got.Value) != "455" {
			w.failf("the key has %q", got.Value)
		}
	})
}

// The write was replaced before the fill's miss, but its value comes later.
func TestAnAtomicWriteThatIsFinishedLateErasesNoLaterFill(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		w.keys[0].fills = true
		_, holder, mend := w.leaveUnapplied()
		del := w.ask(w.issue(gateway.Op{Kind: gateway.Del, Plain: true}, 0, holder, newSession(), nil))
		fill := w.missAndFill(holder, del)
		w.shows(w.get(holder, 0, fill.session), fill.write.number)
		w.runFor(2 * second)
		w.shows(w.get(holder, 0, fill.session), fill.write.number)
		mend()
	})
}

func TestAWriteThatAFillHasSteppedOverIsRefused(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m, id := w.machines[0], w.fillAfterDelete()
		stepped := w.seatOp(gateway.Set, []byte("455"))
		stepped.ID = id.Plus(2)
		w.expectError(w.attempt(m, stepped), gateway.ErrBadID)
		w.expectSeat("399")
		stepped.ID = stamp.Version{Time: id.Time} // and so one that loses to the delete
		w.expectError(w.attempt(m, stepped), nil)
		w.insist(m, w.seatOp(gateway.Set, []byte("455")))
		w.expectSeat("455")
	})
}

// fillAfterDelete deletes the seat in the first region, and fills it. It returns the delete's ID.
func (w *world) fillAfterDelete() stamp.Version {
	m, del := w.machines[0], w.seatOp(gateway.Del, nil)
	del.ID.Rand = 1
	miss := w.insist(m, gateway.Op{Keys: del.Keys, Load: new(wire.LoadOptions), Token: w.insist(m, del).Token})
	w.insist(m, gateway.Op{Kind: gateway.Fill, Keys: del.Keys, Value: []byte("399"), Token: miss.Token, Ticket: miss.Results[0].Ticket})
	return del.ID
}
