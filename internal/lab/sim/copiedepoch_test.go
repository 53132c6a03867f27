package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// The third machine keeps its power. It asks the founder for a copy just as that loses power again, gets
// one after the restart, and so has the new epoch without ever having served in it.
func TestASurvivorThatHasOnlyCopiedAnEpochStillVouchesForIt(t *testing.T) {
	direct(t, Disaster, []int{3}, slowToGather, func(w *world) {
		founder, survivor, pair := w.machines[0], w.machines[2], w.machines[:2]
		wrote := w.fillShard(doomedKey)
		w.cutPowerTo(pair)
		startAll(pair)
		w.book(survivor)
		w.runUntil(w.now+recoverWithin, func() bool { return founder.node.Status().Replicas[doomedKey].State == replica.Active })
		for copies, end := survivor.node.Status().Counters.Copies, w.now+second; survivor.node.Status().Counters.Copies == copies && w.now < end; {
			w.runFor(10)
		}
		w.cutPowerTo(pair[:1])
		founder.start()
		w.pauseFor(pair[1], 5*second)
		w.expectNothingDropped(wrote)
	})
}
