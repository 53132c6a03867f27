package gateway

import (
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestChosenVersionsRiseAndLeaveRoomForFills(t *testing.T) {
	for name, perMicrosecond := range map[string]int{"each alone": 1, "in threes": 3, "all at once": 100} {
		ids := chosenIDs{count: math.MaxUint64 - 10*idStride} // it wraps on the way
		var last stamp.Version
		for i := range 100 {
			at := stamp.Second + stamp.Time(i/perMicrosecond)
			version := ids.next(at)
			if !last.Plus(mvcc.MaxFillStep).Less(version) || version.Time < at || version.Time > at+1 {
				t.Fatalf("%s: %v follows %v, at time %d", name, version, last, at)
			}
			last = version
		}
	}
}
