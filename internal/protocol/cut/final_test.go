package cut

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestTheFinalTimeIsWhatEveryShardHolds(t *testing.T) {
	for name, c := range map[string]struct {
		ending Ending
		final  stamp.Time
		known  bool
	}{
		"a shard is missing":        {Ending{0: {Watermark: 9}}, 0, false},
		"one shard is behind":       {Ending{0: {Watermark: 9, Shown: 3}, 1: {Watermark: 5, Shown: 4}}, 5, true},
		"a group was passed":        {Ending{0: {Watermark: 9, Shown: 7}, 1: {Watermark: 5}}, 7, true},
		"it is inside a gap":        {Ending{0: {Watermark: 9, Gap: stamp.Interval{From: 3, To: 8}}, 1: {Watermark: 5}}, 3, true},
		"a gap is over":             {Ending{0: {Watermark: 9, Gap: stamp.Interval{From: 3, To: 5}}, 1: {Watermark: 5}}, 5, true},
		"one gap starts in another": {Ending{0: {Watermark: 9, Gap: stamp.Interval{From: 2, To: 5}}, 1: {Watermark: 7, Gap: stamp.Interval{From: 4, To: 8}}}, 2, true},
		"it was never heard":        {Ending{0: {}, 1: {}}, 0, true},
	} {
		if final, known := c.ending.Final(2); final != c.final || known != c.known {
			t.Errorf("%s: got %d, %t; want %d, %t", name, final, known, c.final, c.known)
		}
	}
}
