package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// Stories of sessions that have a late time of a scope's region as a cut begins.

// Some of the calls are answered well before the cut, and some by the scope just before it.
func TestAFarCallerWritesOnWhereverACutBegins(t *testing.T) {
	for cutOff := range 3 {
		for name, kind := range map[string]gateway.Kind{"get": gateway.Get, "set": gateway.Set, "atomic": gateway.Atomic} {
			t.Run(fmt.Sprint(name, ", region ", cutOff), func(t *testing.T) {
				direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) { w.callFarUntilCut(kind, cutOff) })
			})
		}
	}
}

func (w *world) callFarUntilCut(kind gateway.Kind, cutOff int) {
	outsider := w.regions[0][0]
	w.scopeBeyondOutsider()
	var served []session
	for i := range 24 {
		op := gateway.Op{Kind: kind, Plain: i%2 == 0}
		if !op.Plain && kind != gateway.Get {
			op.ID = w.idAt(0)
		}
		c := &call{m: outsider, keys: []int{0}, session: newSession(), op: op}
		switch kind {
		case gateway.Set:
			c = w.issue(op, 0, outsider, newSession(), nil)
		case gateway.Atomic:
			c = w.issueAtomic(op, []int{0}, outsider, newSession())
		default:
			w.set(w.regions[1+i%2][0], 0, newSession())
		}
		c.then = func(*call) {
			if c.op.Err == nil {
				served = append(served, c.session)
			}
		}
		w.send(c, 0)
		w.runFor(20 * ms)
	}
	defer w.isolateRegion(cutOff)()
	w.runFor(2 * second)
	if len(served) < 8 {
		w.failf("only %d calls were served", len(served))
	}
	for _, s := range served {
		w.set(outsider, 2, s)
	}
}

func TestAFarWriteToADyingRegionIsMadeAgainInTheScopesOther(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		w.scopeBeyondOutsider()
		op := gateway.Op{Kind: gateway.Set, ID: w.idAt(0)}
		w.after(20*ms, w.severLastRegion)
		first := w.ask(w.issue(op, 0, outsider, newSession(), nil))
		w.expect(gateway.ErrTryAgain, first)
		again := w.ask(&call{m: outsider, keys: first.keys, session: newSession(), op: op, write: first.write})
		w.expect(nil, again)
		w.set(outsider, 2, again.session)
		w.outliveLastRegion([]*call{again})
	})
}

func TestASessionThatLeftAScopesRegionJustBeforeACutCanGoBack(t *testing.T) {
	for _, cutOff := range []int{0, 2} {
		t.Run(fmt.Sprint("region ", cutOff), func(t *testing.T) {
			direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
				w.scopeBeyondOutsider()
				w.leaveBeforeCut(newSession(), cutOff)
			})
		})
	}
}

// Each has called in the outsider before, as a booking that comes back has.
func TestASessionThatReturnsToAnOutsiderJustAfterACutCanGoBack(t *testing.T) {
	for _, cutOff := range []int{0, 2} {
		t.Run(fmt.Sprint("region ", cutOff), func(t *testing.T) {
			expectFailure(t, "a change of region as a cut begins", "refused", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
				w.scopeBeyondOutsider()
				w.leaveBeforeCut(w.get(w.regions[0][0], 1, newSession()).session, cutOff)
			})
		})
	}
}

func (w *world) leaveBeforeCut(before session, cutOff int) {
	outsider, left := w.regions[0][0], w.regions[2][0]
	w.runFor(200 * ms)
	var visitors []session
	for range 10 {
		visitors = append(visitors, w.set(left, 0, before))
		w.runFor(20 * ms)
	}
	defer w.isolateRegion(cutOff)()
	w.runFor(second)
	w.set(outsider, 2, newSession())
	w.runFor(100 * ms)
	for _, s := range visitors {
		if read := w.get(outsider, 2, s); read.op.Err == nil {
			w.set(outsider, 3, read.session)
		} else {
			w.set(left, 3, s)
		}
	}
}

// The scope's regions are parted, so the far read gives a time just beyond the floor.
func TestAFarReaderThatIsBeyondTheFloorReadsOnInACut(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		_, wrote := w.scopeBeyondOutsider()
		defer w.cutBetween(w.regions[1], w.regions[2])()
		w.set(w.regions[1][0], 0, newSession())
		w.set(w.regions[2][0], 0, newSession())
		w.runFor(second)
		far := w.get(outsider, 0, newSession())
		w.expect(nil, far)
		defer w.isolateRegion(0)()
		w.runFor(second)
		read := w.get(outsider, 2, far.session)
		w.expect(nil, read)
		w.shows(read, wrote[2])
	})
}

// With no scope, one shard's stream gets through for a little longer than the other's.
func TestASessionWhosePastOnlyOneShardHasIsTurnedAwayInACut(t *testing.T) {
	direct(t, Chaos, []int{6, 6}, twoShards, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.runFor(second)
		defer w.cutBetween(east[:3], west)()
		left := w.set(east[3], 3, w.set(east[0], 0, newSession()))
		w.runFor(40 * ms)
		defer w.isolateRegion(0)()
		w.set(west[3], 1, newSession())
		w.runFor(second)
		w.expect(gateway.ErrTryAgain, w.get(west[3], 1, left))
		w.set(east[0], 0, left)
	})
}
