package cut

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/stamp"
)

func TestTheFinalTimeIsWhatEveryShardHolds(t *testing.T) {
	for name, c := range map[string]struct {
		ending Ending
		final  stamp.Time
		known  bool
	}{
		"a shard is missing":       {Ending{0: {Watermark: 9}}, 0, false},
		"one shard is behind":      {Ending{0: {Watermark: 9, Shown: 3}, 1: {Watermark: 5, Shown: 4}}, 5, true},
		"a watermark is forgotten": {Ending{0: {Watermark: 9, Shown: 7}, 1: {Watermark: 5}}, 7, true},
		"it was never heard":       {Ending{0: {}, 1: {}}, 0, true},
	} {
		if final, known := c.ending.Final(2); final != c.final || known != c.known {
			t.Errorf("%s: got %d, %t; want %d, %t", name, final, known, c.final, c.known)
		}
	}
}
