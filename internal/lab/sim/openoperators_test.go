package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// Open bugs of restarts, restores and syncs; see open_test.go.

// Every byte that a node can read is as after a reboot at the moment of the snapshot.
func TestDecisionsHaltOnceWholeVolumesArePutBackUnsaid(t *testing.T) {
	expectFailure(t, "a hold is granted twice after a restore", "granted twice", Disaster, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		backUp(w.machines)
		w.expectReply(w.machines[0], w.seatDecision("SET", "ada", "NX"), "OK")
		w.restoreWhole(w.machines)
		startAll(w.machines)
		w.awaitReady()
		w.runFor(second)
		if answer := w.attempt(w.machines[0], w.seatDecision("SET", "bob", "NX")); answer.Err == nil {
			w.failf("granted twice: %q", answer.Results[0].Value)
		}
	})
}

// The loss is dated by the new clocks, and so before the ID.
func TestAnIDIsRefusedAfterARecoveryOnSlowClocks(t *testing.T) {
	expectFailure(t, "an ID is decided twice after a loss", "decided twice", Disaster, []int{3}, asItIs, func(w *world) {
		const slowBy = 5 * second
		w.runFor(second)
		first := w.seatDecision("INCR")
		w.expectReply(w.machines[0], first, "1")
		w.destroy(0, -slowBy)
		w.awaitReady()
		w.resumeDecisions()
		w.runFor(slowBy)
		if answer := w.attempt(w.machines[0], first); answer.Err == nil {
			w.failf("decided twice: %q", answer.Results[0].Value)
		}
	})
}

// Releases before 7bc46f7 did not record that a retirement was planned.
func TestDecisionsGoOnAfterAnUpgradeWhoseFirstRegionWasRetired(t *testing.T) {
	expectFailure(t, "an upgraded cluster asks for home resume", "home resume", Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		w.runFor(second)
		(&operator{world: w}).endRegion(0)
		w.edit(0, func(region *topology.Region) { region.RetiredByOldRelease = true })
		w.runFor(second)
		if err := w.attempt(w.regions[1][0], w.seatDecision("INCR")).Err; err != nil {
			w.failf("refused: %v", err)
		}
	})
}
