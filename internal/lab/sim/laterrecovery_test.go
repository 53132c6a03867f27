package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The replicas that begin again know of no outage.
func TestALostHistoryStaysLostAfterALaterRecovery(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, syncingAlways, restoreThenRecover(second))
}

func TestAWriteLostJustAfterABackupStaysLostAfterALaterRecovery(t *testing.T) {
	expectFailure(t, "a lost history after a recovery", "after the recovery, the token gave <nil>", Disaster, []int{3, 3}, syncingAlways, restoreThenRecover(30*ms))
}

// restoreThenRecover loses a write that comes a gap after the backup, and later all disks of its region.
func restoreThenRecover(gap stamp.Time) func(*world) {
	return func(w *world) {
		west := w.regions[1]
		w.setSoon(west[0], fare)
		w.runFor(second)
		backUp(w.machines)
		w.runFor(gap)
		lost := w.must(west[0], "price", node.Op{Kind: node.Set, Value: []byte("455")}).Token
		expectLost := func(when string) {
			w.awaitReady()
			w.runFor(verdictWithin)
			if err := w.do(west[0], "price", node.Op{Kind: node.Get, Token: lost}).Err; !errors.Is(err, node.ErrLost) {
				w.failf("%s, the token gave %v", when, err)
			}
		}
		w.runFor(second)
		w.restoreWhole(w.machines)
		startAll(w.machines)
		expectLost("after the restore")
		w.wipe(west)
		w.giveUp(1, w.groups(1)[0], west)
		startAll(west)
		expectLost("after the recovery")
	}
}
