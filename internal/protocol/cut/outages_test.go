package cut

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestTheCutWaitsBeforeAnOutageOnlyWhileItWouldRestThere(t *testing.T) {
	a, outage := NewAggregator(1), stamp.Intervals{{From: 100, To: 200}}
	var mono stamp.Time
	for _, step := range []struct {
		refused     stamp.Intervals
		reach, want stamp.Time
	}{{outage, 90, 90}, {outage, 150, 100}, {nil, 150, 150}, {outage, 201, 201}} {
		m := wire.Reach{Shards: []keyspace.Shard{0}}
		m.Watermark[1], m.Refused[1] = step.reach, step.refused
		for end := mono + 3*outAfter; mono < end; mono += maxStep {
			a.Add(&m, mono)
		}
		if got := a.Cut(0, 0, 0, new(stamp.Vector), 300)[1]; got != step.want {
			t.Errorf("%+v gives %d", step, got)
		}
	}
}
