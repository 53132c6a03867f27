package mvcc

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestOnlyShortLivedKeysCountAsRecentTombstones(t *testing.T) {
	const now = 1000 * stamp.Second
	for lived, counts := range map[stamp.Time]bool{stamp.Second: true, 70 * stamp.Second: false} {
		written := Record{Version: stamp.Version{Time: now - lived}}
		filled := NewFill(Miss{Through: now - lived}, now-lived, nil, now, 0)
		for _, r := range []Record{written, filled, Retimed(&written, stamp.Version{Time: now - 1}, now)} {
			var recent recentBytes
			if recent.add([]byte("seen"), new(Tombstone(&r, now))); recent.sum(now) > 0 != counts {
				t.Errorf("%+v lived for %v, and counts for %d bytes", r, lived.Duration(), recent.sum(now))
			}
		}
	}
}
