package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func readsOfOneTag(first, n int) (reads []gateway.Op) {
	for i := range n {
		reads = append(reads, gateway.Op{Keys: [][]byte{fmt.Append(nil, "{tag}", first+i)}})
	}
	return reads
}

// The replicas take 50 µs for each read, and so can answer a fifth of those of the tag.
func TestAHotTagsReadsWaitAtTheirEntryAndOthersPassThem(t *testing.T) {
	flow(t, []int{4}, asItIs, func(w *world) {
		entry, _ := w.seatEntry()
		var hot []*gateway.Op
		var slowest stamp.Time
		for i := range 500 {
			queued := entry.node.Gateway().InFlight() - entry.node.Gateway().Held()
			for _, p := range entry.links() {
				p.back.lag = 2*ms + stamp.Time(queued)*50
			}
			hot = append(hot, entry.together(readsOfOneTag(100*i, 100)...)...)
			if began := w.now; i >= 200 && i%20 == 0 {
				w.expectAll(entry.together(gateway.Op{}), "free")
				slowest = max(slowest, w.now-began)
			}
			w.runFor(ms)
		}
		for _, p := range entry.links() {
			p.back.lag = 0
		}
		w.awaitAll(hot)
		served := len(slices.DeleteFunc(slices.Clone(hot), func(op *gateway.Op) bool { return op.Err != nil }))
		if slices.ContainsFunc(hot, func(op *gateway.Op) bool { return op.Err != nil && !errors.Is(op.Err, gateway.ErrBusy) }) {
			w.failf("a read of the tag got another error than BUSY")
		}
		if slowest > 20*ms || served == len(hot) || served < 5000 {
			w.failf("%d of %d were served, and a read of another key took %v", served, len(hot), slowest.Duration())
		}
	})
}

func TestAHotTagsWindowGrowsWhileItsReplicasKeepUp(t *testing.T) {
	flow(t, []int{4}, asItIs, func(w *world) {
		entry, _ := w.seatEntry()
		for _, p := range entry.links() {
			p.back.lag = 2 * ms
		}
		var hot []*gateway.Op
		for i := range 200 {
			hot = append(hot, entry.together(readsOfOneTag(300*i, 300)...)...)
			w.runFor(ms)
		}
		w.expectAll(hot, "")
		if last := hot[len(hot)-1]; last.TokenWait > ms {
			w.failf("the last read still waited %v for the window", last.TokenWait.Duration())
		}
	})
}
