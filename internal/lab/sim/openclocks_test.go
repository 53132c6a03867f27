package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// These stories of wrong clocks show bugs that are still open; see expectFailure.

func TestABulkFillThroughARestartedNodeLosesToADeleteOverAMinuteBehind(t *testing.T) {
	expectFailure(t, "clocks over a minute apart", "the row of changed gave <nil>", Chaos, []int{3, 3, 3}, slowHeartbeat, func(w *world) {
		near, far, mend := w.partClocks()
		stepClocks(slices.Concat(w.regions[:2]...), 90*second)
		if !w.runUntil(w.now+30*second, func() bool { return near.clock() > far.clock()+80*second }) {
			w.failf("cluster time did not leap again")
		}
		w.runFor(second)
		ticket := node.Ticket{At: near.clock()}
		w.runFor(100 * ms)
		w.must(far, "changed", node.Op{Kind: node.Del, Plain: true})
		mend()
		w.runFor(5 * second)
		w.crashFor(near, 100*ms)
		w.runFor(3 * second)
		w.expectOfRow(node.ErrStale, near, "changed", ticket)
	})
}

// Hardware clocks keep only seconds through a reboot, so neither node can tell which is right.
func TestASlightlySlowClockShortensNoReboot(t *testing.T) {
	expectFailure(t, "the slower of two clocks", "cluster time lost", Chaos, []int{3}, asItIs, func(w *world) {
		stepClocks(w.machines[:1], -800*ms)
		w.runFor(2 * second)
		offset := w.machines[1].clock() - w.now
		rebootAll(w.machines)
		w.runFor(8 * second)
		startAll(w.machines[:2])
		w.runFor(8 * second)
		startAll(w.machines[2:])
		w.awaitReady()
		if behind := offset - (w.machines[1].clock() - w.now); behind > maxTTLShift {
			w.failf("cluster time lost %v", behind.Duration())
		}
	})
}

func TestTrustInAFastClockEndsNoOtherRegionsTTL(t *testing.T) {
	expectFailure(t, "fast clocks", "has ended", Chaos, []int{3, 3}, asItIs, func(w *world) {
		east, west := w.regions[0][0], w.regions[1]
		w.must(east, "hold", node.Op{Kind: node.Set, Value: []byte("12A"), TTL: hour / 2})
		w.runFor(second)
		mend := w.isolateRegion(1)
		rebootAll(west)
		stepClocks(west, hour)
		west[0].trustsClock = true
		startAll(west)
		w.awaitReady()
		mend()
		w.runFor(8 * second)
		if !w.must(east, "hold", node.Op{Kind: node.Get, Plain: true}).Results[0].Found {
			w.failf("a TTL of half an hour has ended")
		}
	})
}
