package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// The replicas that begin again know of no outage.
func TestALostHistoryStaysLostAfterALaterRecovery(t *testing.T) {
	for name, story := range map[string]laterRecovery{
		"a second after the backup": {gap: second},
		"just after the backup":     {gap: 30 * ms},
		"with clocks set back":      {gap: 3 * second, setBack: 4 * second},
		"just after, and set back":  {gap: 100 * ms, setBack: 4 * second},
		"lost again at once":        {gap: second, atOnce: true},
		"restored again":            {gap: 30 * ms, fromBackup: true},
		"lost behind a cut":         {gap: 30 * ms, cutOff: true},
	} {
		t.Run(name, func(t *testing.T) { direct(t, Disaster, []int{3, 3}, syncingAlways, story.play) })
	}
}

// The second outage takes in the first, which only the other region can still tell apart.
func TestALostHistoryStaysLostAfterASecondRestoreBehindACut(t *testing.T) {
	story := laterRecovery{gap: 30 * ms, fromBackup: true, cutOff: true}
	direct(t, Disaster, []int{3, 3}, syncingAlways, story.play)
}

// laterRecovery loses a write that comes a gap after the backup, and later all disks of its region.
type laterRecovery struct {
	gap, setBack               stamp.Time
	atOnce, fromBackup, cutOff bool
}

func (story laterRecovery) play(w *world) {
	west := w.regions[1]
	lost := w.loseToRestore(story.gap, story.setBack)
	if story.atOnce {
		w.runFor(100 * ms)
	} else {
		w.expectLostEverywhere("after the restore", lost)
	}
	if story.fromBackup {
		w.restoreWhole(west)
	} else {
		for _, m := range west {
			m.disk.backup = nil
		}
		w.wipe(west)
		w.giveUp(1, w.groups(1)[0], west)
	}
	if story.cutOff {
		w.after(5*second, w.isolateRegion(1))
	}
	startAll(west)
	w.runFor(6 * second)
	w.expectLostEverywhere("after the recovery", lost)
	fresh := w.must(west[0], "price", gateway.Op{Kind: gateway.Get}).Token
	w.runFor(second)
	w.must(w.machines[0], "price", gateway.Op{Kind: gateway.Get, Token: fresh})
}

// loseToRestore returns the token of a write in the second region that a restore of every disk destroys.
func (w *world) loseToRestore(gap, setBack stamp.Time) token.Token {
	entry := w.regions[1][0]
	w.setSoon(entry, fare)
	w.runFor(second)
	backUp(w.machines)
	w.runFor(gap)
	lost := w.must(entry, "price", gateway.Op{Kind: gateway.Set, Value: []byte("455")}).Token
	w.runFor(second)
	w.restoreWhole(w.machines)
	stepClocks(w.machines, -setBack)
	startAll(w.machines)
	w.awaitReady()
	return lost
}

func (w *world) expectLostEverywhere(when string, lost token.Token) {
	w.awaitReady()
	w.runFor(verdictWithin)
	for _, region := range w.regions {
		if err := w.do(region[0], "price", gateway.Op{Kind: gateway.Get, Token: lost}).Err; !errors.Is(err, gateway.ErrLost) {
			w.failf("%s, the token gave %v", when, err)
		}
	}
}

// The region that refuses the token's time cannot be asked.
func TestALostHistoryStaysRefusedInARegionThatRestartsBehindACut(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, syncingAlways, func(w *world) {
		east := w.regions[0]
		lost := w.loseToRestore(30*ms, 0)
		w.expectLostEverywhere("after the restore", lost)
		defer w.isolateRegion(0)()
		stopAll(east)
		startAll(east)
		w.expectOnlyRefused(east[0], lost)
	})
}

func TestALostHistoryStaysRefusedByAReplicaThatIsRebuiltBehindACut(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, syncingAlways, func(w *world) {
		rebuilt := w.regions[0][:1]
		lost := w.loseToRestore(30*ms, 0)
		w.expectLostEverywhere("after the restore", lost)
		defer w.isolateRegion(0)()
		rebuilt[0].disk.backup = nil
		restore(rebuilt)
		startAll(rebuilt)
		w.expectOnlyRefused(rebuilt[0], lost)
	})
}

func (w *world) expectOnlyRefused(m *machine, lost token.Token) {
	w.runFor(5 * second)
	w.must(m, "price", gateway.Op{Kind: gateway.Get})
	if w.do(m, "price", gateway.Op{Kind: gateway.Get, Token: lost}).Err == nil {
		w.failf("the token was served")
	}
}

func TestALostHistoryStaysLostOnceItsRegionIsRetired(t *testing.T) {
	direct(t, Disaster, []int{4, 3}, syncingAlways, func(w *world) {
		lost := w.loseToRestore(30*ms, 0)
		w.expectLostEverywhere("after the restore", lost)
		w.retire()
		w.runFor(sealWithin)
		w.expectOnlyRefused(w.machines[3], lost) // it holds no replica
		reader := token.Token{Cluster: lost.Cluster, Now: lost.Now, Cut: lost.Past()}
		w.expectOnlyRefused(w.machines[3], reader)
		w.expectNoMissInScope(1<<0, w.keys[1].prefix()+"cart", reader)
	})
}

// The other region holds all that the restored one wrote, and writes that depend on its times.
func TestARestoreFromBeforeARestartDestroysNothing(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, syncingAlways, func(w *world) {
		east, west := w.machines[0], w.regions[1]
		_, wrote := w.writeAll(east)
		w.runFor(second)
		backUp(west)
		w.runFor(2 * second)
		reader := w.must(east, "price", gateway.Op{Kind: gateway.Get}).Token
		w.must(east, "price", gateway.Op{Kind: gateway.Set, Value: []byte("455"), Token: reader})
		w.runFor(second)
		stopAll(west)
		startAll(west)
		w.runFor(3 * second)
		w.restoreWhole(west)
		mend := w.isolateRegion(1)
		w.runFor(100 * ms)
		startAll(west)
		w.endWait(west[0])
		w.runFor(2 * second)
		w.must(west[0], "price", gateway.Op{Kind: gateway.Get})
		mend()
		w.runFor(8 * second)
		w.awaitReady()
		w.runFor(verdictWithin)
		w.expectValues(w.machines, wrote)
		w.must(west[0], "price", gateway.Op{Kind: gateway.Get, Token: reader})
	})
}
