package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// Only an applied value is backdated. Its mark and its commit record have no place for that time.
func TestAnUnappliedValueIsDisputedByALaterRowOfARegionThatMissedALeap(t *testing.T) {
	expectFailure(t, "an unapplied value is not backdated", "the older 480", Chaos, []int{4, 3, 3}, slowHeartbeat, func(w *world) {
		w.runFor(second)
		entry := w.outsider()
		_, far, mend := w.partClocks()
		defer w.commitAndCutOff(entry, &node.Op{Kind: node.Atomic, Changes: []node.Change{{Key: fareKey, Value: []byte("480")}}})()
		w.runFor(20 * ms)
		loaded := w.loadRow(far, "fare", "399")
		mend()
		for range 800 {
			if got := w.must(far, "fare", node.Op{Kind: node.Get, ReadsThrough: true, Token: loaded.Token}).Results[0]; string(got.Value) == "480" {
				w.failf("a session was given 399, and then the older 480")
			}
			w.runFor(10 * ms)
		}
	})
}

// A mark counts as a write with no revision, whether or not it commits.
func TestAMarkThatNeverCommitsLeavesARevisedValueTrusted(t *testing.T) {
	expectFailure(t, "a failed atomic write disputes a revision", "read-through 0 gave", Chaos, []int{4}, asItIs, func(w *world) {
		w.runFor(second)
		m := w.machines[0]
		set := w.must(m, "hold", node.Op{Kind: node.Set, Value: []byte("12A"), Revision: 2})
		defer w.markAndCutOff(w.outsider(), rebooking())()
		w.watchHold(m, set.Token, "12A", false)
	})
}
