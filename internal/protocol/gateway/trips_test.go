package gateway

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestOnlyLastingSlownessPutsHedgesOff(t *testing.T) {
	var trips trips
	for _, step := range []struct {
		what        string
		ticks       int
		trip        stamp.Time // zero for no answers
		least, most stamp.Time
	}{
		{"quick answers", 200, 300, 0, ms},
		{"one stall", 1, stamp.Second, 0, 15 * ms},
		{"answers that are all slow", 200, 15 * ms, 44 * ms, 45 * ms},
		{"answers that are all late", 200, 90 * ms, 200 * ms, unusualTrips * maxTrip},
		{"no work", 200, 0, 0, ms},
	} {
		for range step.ticks {
			for range min(step.trip, 500) {
				trips.note(step.trip)
			}
			trips.tick(0)
		}
		if got := trips.usual(); got < step.least || got > step.most {
			t.Errorf("after %s a trip of %v is usual", step.what, got.Duration())
		}
	}
}

func TestAnswersThatCeaseDoNotPassForQuickOnes(t *testing.T) {
	trips := trips{mean: 40 * ms}
	for range 200 {
		trips.tick(manyAwaited)
	}
	if trips.mean != 40*ms {
		t.Errorf("the mean trip fell to %v", trips.mean.Duration())
	}
}
