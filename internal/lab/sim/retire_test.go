package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// shows fails the run unless a read got these writes.
func (w *world) shows(c *call, want ...int) {
	if w.expect(nil, c); !slices.Equal(c.got, want) {
		w.failf("%v got w%v, not w%v", c, c.got, want)
	}
}

func (w *world) lastWrite() int { return len(w.writes) - 1 }

// refill loads a key that a session misses, and checks that the fill is then read.
func (w *world) refill(m *machine, key int, s session) {
	miss := w.ask(&call{m: m, keys: []int{key}, session: s, final: true})
	w.shows(miss, -1)
	missed := w.moment()
	fill := w.ask(w.issue(gateway.Op{Kind: gateway.Fill, Ticket: miss.op.Results[0].Ticket}, key, m, miss.session, &missed))
	w.expect(nil, fill)
	w.shows(w.get(m, key, fill.session), fill.write.number)
}

func TestWhatDependsOnAGoneRegionsLostWriteIsNeverShown(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, func(p *plan) { retiring(p); overlookCuts(p) }, func(w *world) {
		const fare, hold, seat = 0, 1, 2
		home, survivors, dying := w.regions[0][0], w.machines[:6], w.regions[2][0]
		booking := w.set(dying, fare, newSession())
		oldFare := w.lastWrite()
		w.runFor(second)
		w.isolateRegion(2)
		booking = w.set(home, seat, w.set(home, hold, w.set(dying, fare, booking)))
		w.atRisk.Add(w.lastWrite())
		w.lostRegion = 1 << 2
		w.retire()
		for range 40 {
			w.shows(w.ask(&call{m: pick(w.dice, survivors...), keys: []int{fare, hold}, session: newSession()}), oldFare, -1)
			w.runFor(300 * ms)
		}
		for _, m := range survivors {
			w.expect(gateway.ErrLost, w.get(m, hold, booking))
		}
		w.expect(gateway.ErrLost, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 3, home, booking, nil)))
		w.refill(home, seat, newSession())
		rebooked := w.set(home, hold, newSession())
		w.runFor(second)
		w.shows(w.get(w.regions[1][0], hold, rebooked), w.lastWrite())
	})
}

// So it is if the writer never heard its acknowledgement.
func TestAWriteMayFirstBeToldOfAfterItsRegionHasGone(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, retiring, func(w *world) {
		w.set(w.regions[1][0], 0, newSession())
		delete(w.custody.secure, w.lastWrite())
		w.runFor(second)
		w.retire()
		w.awaitSeal()
		w.retired = false // the ending is not to drop a second region
		w.shows(w.get(w.regions[0][0], 0, newSession()), w.lastWrite())
	})
}

// The paused node alone has the region's last write, and so moves the final time.
func TestASealWaitsForEveryReplica(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, retiring, func(w *world) {
		lucky, dying := w.regions[1][0], w.regions[2]
		w.runFor(second)
		w.cutBetween(dying, slices.DeleteFunc(slices.Clone(w.machines[:6]), func(m *machine) bool { return m == lucky }))
		mend := w.cutBetween([]*machine{lucky}, w.machines[:6])
		wrote := w.set(dying[0], 0, newSession())
		w.runFor(300 * ms)
		w.lostRegion = 1 << 2
		w.retire()
		w.runFor(12 * second)
		w.expect(gateway.ErrTryAgain, w.get(w.regions[0][1], 0, wrote))
		mend()
		w.runFor(sealWithin)
		w.shows(w.get(w.regions[0][1], 0, wrote), w.lastWrite())
	})
}

func TestADestroyedGroupHidesWhatALostWriteMayHaveReplaced(t *testing.T) {
	direct(t, Disaster, []int{6, 3}, func(p *plan) { p.shards = 2 }, func(w *world) {
		const hold, fare, otherFare = 0, 1, 3
		home, far := w.machines[0], w.regions[1][0]
		booking := w.set(home, fare, w.set(home, otherFare, newSession()))
		w.runFor(second)
		victims := w.regions[0][3:]
		mend := w.cutBetween(victims, w.regions[1])
		w.set(home, hold, w.set(home, fare, booking))
		dependent := w.lastWrite()
		restore(victims)
		mend()
		w.giveUpAndRecover(fare, victims)
		w.runFor(2 * second)
		for _, m := range w.machines {
			w.shows(w.ask(&call{m: m, keys: []int{hold, fare}, session: newSession()}), dependent, -1)
			w.shows(w.get(m, fare, w.get(m, hold, newSession()).session), -1)
		}
		w.refill(far, otherFare, w.get(far, hold, newSession()).session)
		rebooked := w.set(home, fare, w.get(home, hold, newSession()).session)
		w.runFor(second)
		w.shows(w.get(far, fare, rebooked), w.lastWrite())
	})
}
