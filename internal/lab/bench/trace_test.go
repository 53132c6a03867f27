package bench

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

func TestATraceHasEveryHopOfItsBookings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := testConfig()
		cfg.Trace, cfg.Warmup = 1, 0
		record, err := Run(t.Context(), cfg, testTarget(&fake{}), io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		hops := map[uint64][]int{}
		for _, call := range record.Calls {
			hops[call.Booking] = append(hops[call.Booking], call.Left)
		}
		if want := record.Summary().Of(report.Booking).Count; int64(len(hops)) != want || want == 0 {
			t.Errorf("%d of %d bookings were traced", len(hops), want)
		}
		for id, left := range hops {
			if left = slices.Compact(left); len(left) < 8 || left[0] != len(left) || left[len(left)-1] != 1 {
				t.Fatalf("booking %d has calls with these hops left: %v", id, left)
			}
		}
	})
}
