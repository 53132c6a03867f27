package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// These stories of a region that dies or is cut off show bugs that are still open; see open_test.go.

// The outsider's writes depend on a time of the dead region, which the scope's shard cannot reach.
func TestAScopesSurvivorThatWasOutShowsAnOutsidersNewWrites(t *testing.T) {
	expectFailure(t, "a scope whose regions all fail", "is hidden", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		w.scopeBeyondOutsider()
		mend := w.isolateRegion(1)
		w.set(w.regions[2][0], 0, newSession())
		w.runFor(second)
		defer w.isolateRegion(2)()
		mend()
		w.must(outsider, "price", gateway.Op{Kind: gateway.Set, Token: w.must(outsider, "price", gateway.Op{Kind: gateway.Get}).Token})
		w.runFor(4 * second)
		if !w.must(w.regions[1][0], "price", gateway.Op{Kind: gateway.Get}).Results[0].Found {
			w.failf("the outsider's write is hidden")
		}
	})
}

// The outsider holds its floor until the silent region counts as out.
func TestASessionLeavesAScopesRegionJustAfterItsOtherFallsSilent(t *testing.T) {
	expectFailure(t, "a parted scope", "refused", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		w.scopeBeyondOutsider()
		defer w.isolateRegion(1)()
		w.runFor(50 * ms)
		w.set(w.regions[0][0], 1, w.set(w.regions[2][0], 0, newSession()))
	})
}

// Only an era tells a reader of the scope's dependents from a later session, and this one is as old.
func TestTheRemovalOfAnAbandonedScopeEndsNoSessionThatNeverTouchedIt(t *testing.T) {
	expectFailure(t, "needless LOST", "after the removal, LOST", Chaos, []int{4, 3}, asItIs, func(w *world) {
		entry, key := w.machines[3], w.keys[0].prefix()+"cart"
		w.propose(0, 1<<1)
		w.awaitScopes()
		w.must(entry, key, gateway.Op{Kind: gateway.Set, Value: []byte("455")})
		resident := w.must(entry, "price", gateway.Op{Kind: gateway.Get}).Token
		w.runFor(second)
		w.retire()
		w.runFor(sealWithin)
		w.propose(0, topology.Everywhere)
		w.awaitScopes()
		w.runFor(second)
		if err := w.do(entry, key, gateway.Op{Kind: gateway.Get, Token: resident}).Err; err != nil {
			w.failf("after the removal, %v", err)
		}
	})
}

// The scope's shard is heard for a little longer than another.
func TestAFarCallerWhoseAnswerOutranTheStreamIsServedAtHome(t *testing.T) {
	expectFailure(t, "a far call as a cut begins", "refused", Chaos, []int{3, 6}, twoShards, func(w *world) {
		outsider, far := w.machines[0], w.regions[1]
		w.propose(0, 1<<1)
		w.awaitScopes()
		w.set(far[0], 0, newSession())
		w.runFor(second)
		defer w.cutBetween(far[3:], w.regions[0])()
		call := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 0, outsider, newSession(), nil))
		w.expect(nil, call)
		defer w.isolateRegion(1)()
		w.runFor(second)
		w.set(outsider, 1, call.session)
	})
}

// Its answer is the last thing to cross, ahead of the other shard's stream.
func TestASessionThatMadeAFarCallJustBeforeACutIsServedAtHome(t *testing.T) {
	expectFailure(t, "a far call as a cut begins", "refused", Chaos, []int{3, 6}, twoShards, func(w *world) {
		outsider := w.machines[0]
		w.propose(0, 1<<1)
		w.awaitScopes()
		for range 5 {
			w.runFor(w.between(2*second, 2*second+10*ms))
			var mend func()
			far := w.issue(gateway.Op{Kind: gateway.Set}, 0, outsider, newSession(), nil)
			far.then = func(*call) { mend = w.isolateRegion(1) }
			w.send(far, 0)
			w.stepUntil("its answer", func() bool { return mend != nil })
			w.expect(nil, far)
			w.runFor(500 * ms)
			w.set(outsider, 1, far.session)
			mend()
		}
	})
}
