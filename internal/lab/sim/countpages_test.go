package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

func TestACountIncludesTheWritesThatWaitOnDisk(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, tight, func(w *world) {
		m, mend := w.machines[0], w.isolateRegion(1)
		for _, region := range w.regions {
			w.offerFillers(region[0], 24, 40*ms)
		}
		mend()
		w.runFor(2 * second)
		w.expectFillers(m)
		if count := w.await(m, &gateway.Op{Kind: gateway.Count, Plain: true}); count.Err != nil || count.Cursor != uint64(len(w.fillerKeys)) {
			w.failf("%d of %d keys were counted: %v", count.Cursor, len(w.fillerKeys), count.Err)
		}
	})
}

// The deletes cross the holds, which the home writes again after the healing.
func TestListingsAndCountsHaveTheHoldsThatDeletesCrossed(t *testing.T) {
	const holds = 200
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		home, far := w.regions[0][0], w.regions[1][0]
		w.runFor(second)
		mend := w.isolateRegion(1)
		for i := range holds {
			w.must(far, fmt.Sprint("seat:", i), gateway.Op{Kind: gateway.Del})
		}
		w.runFor(second)
		for i := range holds {
			w.must(home, fmt.Sprint("seat:", i), gateway.Op{Kind: gateway.Decide, Value: keycmd.Command("SET", "ada", "NX")})
		}
		mend()
		for end, i := w.now+second, 0; w.now < end; i++ {
			key := fmt.Sprint("seat:", i*37%holds)
			count := w.await(home, &gateway.Op{Kind: gateway.Count, Plain: true})
			if err := w.scanFor(home, key, gateway.Op{}); err != nil || count.Err != nil || count.Cursor != holds {
				w.failf("a listing for %s ends with %v, and a count with %d, %v", key, err, count.Cursor, count.Err)
			}
		}
	})
}
