package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// These stories of short stalls are expected to fail, like those in open_test.go.

func TestOneOfTwoDeletesCountsAKeyThatWasSetInAStall(t *testing.T) {
	expectFailure(t, "two deletes that count nothing", "neither delete", Chaos, []int{3}, asItIs, func(w *world) {
		stalled, del := w.machines[0], node.Op{Kind: node.Del, Plain: true}
		w.runFor(4 * second)
		stalled.pause()
		arrived := stalled.mono()
		w.runFor(20 * ms)
		first := w.must(w.machines[1], "fare", del)
		stalled.resume()
		del.Token = w.must(stalled, "fare", node.Op{Kind: node.Set, Plain: true, ArrivedBy: arrived}).Token
		w.runFor(10 * ms)
		if !first.Results[0].Found && !w.must(stalled, "fare", del).Results[0].Found {
			w.failf("neither delete counted the fare")
		}
	})
}

func TestAWriteThatWaitedInAStallUndoesNoLaterOneOfItsOwnNode(t *testing.T) {
	expectFailure(t, "an abandoned write", `the fare is "399"`, Chaos, []int{3}, asItIs, func(w *world) {
		later := func() { w.must(w.machines[0], "fare", node.Op{Kind: node.Set, Plain: true, Value: []byte("455")}) }
		if fare, _ := w.afterAStall(node.Op{Kind: node.Set, Plain: true}, func() {}, later); fare != "455" {
			w.failf("the fare is %q", fare)
		}
	})
}
