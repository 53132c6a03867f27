package sim

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// lossyRetirement runs a story that can leave a shard without the dead region's last moments, and retires
// that region. The story returns a session that never went there, and its write of each key.
func lossyRetirement(t *testing.T, sizes []int, adjust func(*plan), story func(*world) (session, []int)) {
	var waited atomic.Bool
	t.Cleanup(func() {
		if !waited.Load() && !t.Skipped() {
			t.Error("no shard waited for the operator, in any timing")
		}
	})
	direct(t, Chaos, sizes, adjust, func(w *world) {
		resident, wrote := story(w)
		survivors := w.machines[:w.regions[len(w.regions)-1][0].index]
		w.lostRegion, w.control.away = 1<<(len(w.regions)-1), true
		w.retire()
		w.runFor(2 * sealWithin)
		w.expectNothingGivenUp(survivors)
		if !slices.ContainsFunc(survivors, (*machine).awaitsAcceptance) {
			w.keepsItsOwn(resident, wrote)
			return
		}
		waited.Store(true)
		w.showsOrRefuses(survivors, resident, wrote, gateway.ErrTryAgain)
		for range 20 { // the oracle judges what sessions that begin during the wait are shown
			visitor := newSession()
			for _, key := range w.Perm(len(w.keys)) {
				visitor = w.get(pick(w.dice, survivors...), key, visitor).session
			}
		}

		w.control.away = false
		w.mayLoseEveryWrite()
		w.runFor(sealWithin)
		w.showsOrRefuses(survivors, resident, wrote, gateway.ErrLost)
		for _, m := range survivors {
			fresh, rewrote := w.writeAll(m)
			w.shows(w.ask(&call{m: m, keys: []int{0, 1, 2, 3}, session: fresh}), rewrote...)
		}
	})
}

// mayLoseEveryWrite tells the oracle what the operator has accepted.
func (w *world) mayLoseEveryWrite() {
	w.lostRegion = 1<<len(w.regions) - 1
	for _, wr := range w.writes {
		w.atRisk.Add(wr.number)
	}
}

// showsOrRefuses allows a session no answer but its own write of each key, or one refusal.
func (w *world) showsOrRefuses(machines []*machine, s session, wrote []int, refusal error) {
	for _, m := range machines {
		for key, number := range wrote {
			if c := w.get(m, key, s); !errors.Is(c.op.Err, refusal) {
				w.shows(c, number)
			}
		}
	}
}

// The other aggregators' word that its own group is not down comes by way of another group's nodes.
func TestAnAggregatorThatIsCutFromTheOtherTwoLosesNoValue(t *testing.T) {
	direct(t, Chaos, []int{6, 3}, retiring, func(w *world) {
		w.keepsItsOwn(w.loseRegionUnheardBy(w.regions[0][:3]))
	})
}

func TestAGroupThatWasDownAsARegionDiedAwaitsTheOperator(t *testing.T) {
	lossyRetirement(t, []int{6, 3}, retiring, func(w *world) (session, []int) {
		down := w.regions[0][3:]
		w.runFor(second)
		resident, wrote := w.writeAll(down[0])
		w.runFor(second)
		stopAll(down)
		w.runFor(4 * second)
		w.stopLastRegion()
		w.runFor(second)
		startAll(down)
		return resident, wrote
	})
}

// No aggregator hears every group, so the word must be for each.
func TestAnAggregatorThatIsCutFromOneGroupWhileAnotherIsDownLosesNoneOfItsValues(t *testing.T) {
	threeGroups := func(p *plan) { retiring(p); p.shards = 3 }
	direct(t, Chaos, []int{9, 3}, threeGroups, func(w *world) {
		const unfedKey = 1
		home := w.regions[0]
		unfed, down := home[3:6], home[6:]
		w.runFor(second)
		mend := w.cutBetween(home[:1], unfed)
		stopAll(down)
		w.runFor(4 * second)
		w.cutBetween(w.regions[1], unfed)
		w.runFor(100 * ms)
		w.stopLastRegion()
		mend()
		w.runFor(second)
		resident := w.set(unfed[1], unfedKey, newSession())
		startAll(down)
		w.lostRegion, w.control.away = 1<<1, true // the group that was down awaits the operator
		w.retire()
		w.runFor(2 * sealWithin)
		if slices.ContainsFunc(unfed, (*machine).awaitsAcceptance) {
			w.failf("a group that was never down awaits the operator")
		}
		w.shows(w.get(unfed[1], unfedKey, resident), w.lastWrite())
		w.control.away = false
		w.mayLoseEveryWrite()
		w.runFor(sealWithin)
	})
}

// No node remembers where the floor was held.
func TestAScopeThatARestartedOutsiderPassedAwaitsTheOperator(t *testing.T) {
	lossyRetirement(t, []int{3, 3, 3}, nearerOutsider, func(w *world) (session, []int) {
		resident, wrote := w.scopeBeyondOutsider()
		w.dieWritingTheScope()
		w.runFor(second)
		mend := w.isolateRegion(0)
		stopAll(w.regions[0])
		startAll(w.regions[0])
		w.runFor(5 * second)
		mend()
		w.runFor(second)
		return resident, wrote
	})
}

// The other regions have no room for the writes that wait, so they show them, and the scope lacks some.
func TestAScopeThatWasPassedForLackOfRoomAwaitsTheOperator(t *testing.T) {
	spills := func(p *plan) { nearerOutsider(p); tight(p) }
	lossyRetirement(t, []int{3, 3, 3}, spills, func(w *world) (session, []int) {
		resident, wrote := w.scopeBeyondOutsider()
		w.cutBetween(w.regions[2], w.regions[1])
		w.set(w.regions[2][0], 0, newSession())
		for range 200 {
			w.regions[2][0].submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{[]byte("busy")}, Value: fillerValue([]byte("busy")), Done: func(*gateway.Op) {}})
			w.runFor(20 * ms)
		}
		w.severLastRegion()
		w.runFor(second)
		return resident, wrote
	})
}

func TestAScopeThatWasOutWhenItsOtherRegionWasLostAwaitsTheOperator(t *testing.T) {
	lossyRetirement(t, []int{3, 3, 3}, nearerOutsider, func(w *world) (session, []int) {
		resident, wrote := w.scopeBeyondOutsider()
		mend := w.isolateRegion(1)
		w.submitSet(w.regions[2][0], [][]byte{[]byte(w.keys[0].prefix() + "filler")})
		w.runFor(second)
		w.stopLastRegion()
		mend()
		return resident, wrote
	})
}
