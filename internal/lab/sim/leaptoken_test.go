package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// missAfterUnheardLeap has two wall clocks long ahead. Cluster time leaps once the third joins them.
// It returns a node that has yet to hear of that, and a miss at one that has.
func (w *world) missAfterUnheardLeap(alsoLate ...*machine) (late *machine, miss *call, mend func()) {
	late, others := w.machines[0], w.machines[1:3]
	stepClocks(slices.Concat(w.machines[:2], alsoLate), 8*hour)
	w.runFor(30 * second)
	mend = w.cutBetween(append(alsoLate, late), others)
	stepClocks(w.machines[2:], 8*hour)
	if !w.runUntil(w.now+5*second, func() bool { return others[0].clock() > late.clock()+hour }) {
		w.failf("cluster time did not leap")
	}
	w.runFor(20 * ms)
	miss = &call{m: others[0], keys: []int{0}, session: w.set(others[0], 1, newSession())}
	w.finalCall(miss)
	return late, miss, mend
}

func TestANodeThatHasYetToFollowALeapBlamesNoTicket(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		late, miss, mend := w.missAfterUnheardLeap()
		defer mend()
		missed := w.moment()
		w.expect(gateway.ErrTryAgain, w.ask(w.issue(gateway.Op{Kind: gateway.Fill, Ticket: miss.op.Results[0].Ticket}, 0, late, newSession(), &missed)))
	})
}

func TestANodeThatHasYetToFollowALeapBlamesNoToken(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		late, miss, mend := w.missAfterUnheardLeap()
		defer mend()
		w.expect(gateway.ErrTryAgain, w.get(late, 0, miss.session))
	})
}

func TestATokenThatOutrunsTheNewsOfALeapIsServed(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		late, miss, mend := w.missAfterUnheardLeap()
		w.after(ms, mend)
		w.expect(nil, w.get(late, 0, miss.session))
	})
}

func TestOneFastWallClockExcusesNoTokenFromTheFuture(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		fast := pick(w.dice, w.machines...)
		stepClocks([]*machine{fast}, 8*hour)
		w.runFor(10 * second)
		for range 20 {
			forged := token.Token{Cluster: fast.view.Cluster, Now: fast.wall()}
			w.expect(gateway.ErrBadToken, &call{m: fast, op: gateway.Op{Err: w.do(fast, "fare", gateway.Op{Kind: pick(w.dice, gateway.Get, gateway.Set), Token: forged}).Err}})
		}
	})
}

// The two late nodes must not confirm each other's time.
func TestTwoNodesThatHaveYetToFollowALeapBlameNoToken(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		late, miss, mend := w.missAfterUnheardLeap(w.machines[3])
		defer mend()
		w.expect(gateway.ErrTryAgain, w.get(late, 0, miss.session))
		w.expect(gateway.ErrTryAgain, w.get(w.machines[3], 0, miss.session))
	})
}
