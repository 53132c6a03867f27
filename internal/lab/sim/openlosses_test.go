package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The third replica's journal ends before times that the other group's writes depend on.
func TestAThirdReplicaThatIsKilledJustAfterAWriteSavesTheValuesOfARestoredPair(t *testing.T) {
	expectFailure(t, "a restored pair drops its values", "got w[-1], not w", Disaster, []int{6}, twoShards, func(w *world) {
		other, pair, third := w.machines[0], w.machines[3:5], w.machines[5]
		w.setSoon(pair[0], doomedKey)
		w.runFor(second)
		backUp(pair)
		w.runFor(2 * second)
		wrote := w.setSoon(pair[0], doomedKey)
		w.set(other, sparedKey, w.get(other, sparedKey, wrote.session).session)
		third.stop(ms)
		w.restoreWhole(pair)
		startAll(w.machines[3:])
		w.expectEverywhere(wrote)
	})
}

// The journals have every write, but cannot prove that. Another group holds a write that depends on their last moment.
func TestAKillOnAFileSystemThatProvesNothingDropsNoValue(t *testing.T) {
	story := func(proved bool) func(*world) {
		return func(w *world) {
			other, killed := w.machines[0], w.machines[3:]
			wrote := w.setSoon(killed[0], doomedKey)
			w.runFor(2 * second)
			w.set(other, sparedKey, w.set(killed[0], doomedKey+2, newSession()))
			stopAll(killed)
			for _, m := range killed {
				m.disk.whole = proved
			}
			startAll(killed)
			w.expectEverywhere(wrote)
		}
	}
	t.Run("with proof", func(t *testing.T) { direct(t, Disaster, []int{6}, twoShards, story(true)) })
	t.Run("without", func(t *testing.T) {
		expectFailure(t, "a kill passes for a loss of power", "got w[-1], not w", Disaster, []int{6}, twoShards, story(false))
	})
}

// The backups are of the moment at which the third replica lost touch. It runs on, and knows of nothing later.
func TestALostHistoryIsRefusedBesideAPartnerThatKeptRunning(t *testing.T) {
	adjust := func(p *plan) { twoShards(p); syncingAlways(p) }
	expectFailure(t, "a lost history passes", "gave <nil>, not LOST", Disaster, []int{6}, adjust, func(w *world) {
		pair, partner := w.machines[3:5], w.machines[5:]
		w.setSoon(pair[0], doomedKey)
		w.runFor(second)
		mend := w.cutBetween(pair, partner)
		backUp(pair)
		w.runFor(100 * ms)
		wrote := w.setSoon(pair[0], doomedKey)
		w.restoreWhole(pair)
		mend()
		w.runFor(second)
		startAll(pair)
		w.awaitReady()
		w.runFor(verdictWithin)
		w.expect(gateway.ErrLost, w.get(pair[0], doomedKey, wrote.session))
	})
}

// The outsider's backlog leaves out replaced versions, and its floor then steps over what the scope lacks.
func TestAScopeThatWasPartedFromALostRegionKeepsItsValuesAfterAnOutsidersBacklog(t *testing.T) {
	expectFailure(t, "needless loss", "needless loss", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		dying := w.regions[2]
		w.scopeBeyondOutsider()
		w.cutBetween(dying, w.regions[1])
		mend := w.cutBetween(dying, w.regions[0])
		w.set(dying[0], 0, newSession())
		w.runFor(2 * second)
		mend()
		w.runFor(second)
		w.lostRegion = 1 << 2
		w.retire()
		w.runFor(sealWithin)
		w.expectNothingGivenUp(w.machines[:6])
	})
}

// A fix for that must keep this. One gap spans the backlogs of both of the scope's regions.
func TestAnOutsiderServesAfterItsBacklogThoughAScopeIsParted(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		w.scopeBeyondOutsider()
		w.load(w.regions[1][0], 5, 5*ms)
		w.cutPipes(5*second, pipesBetween(w.regions[2], w.regions[1])...)
		w.set(w.regions[2][0], 0, newSession())
		w.cutPipes(2*second, pipesBetween(w.machines[3:], w.regions[0])...)
		w.runFor(4 * second)
		first := w.get(outsider, 1, newSession())
		w.expect(nil, first)
		w.expect(nil, w.get(outsider, 1, first.session))
	})
}
