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

func TestAMissingRowDoesNotCountAsARecentTombstone(t *testing.T) {
	const now = 1000 * stamp.Second
	fill := NewFill(Miss{Through: now}, now, []byte("399"), now+1, 0)
	absence, deleted := Absence(&fill), Record{Version: stamp.Version{Time: now + 1}, Flags: Dead}
	for name, c := range map[string]struct {
		records []Record
		counts  bool
	}{
		"missing":               {[]Record{absence}, false},
		"missing, then deleted": {[]Record{absence, deleted}, false},
		"filled, then deleted":  {[]Record{fill, deleted}, true},
	} {
		var joined Record
		for i, r := range c.records {
			e := Entry{Record: r, From: now + stamp.Time(i), Coordinator: 1}
			joined, _ = new(joiner).join(&joined, &r, e.history())
		}
		var recent recentBytes
		if recent.add([]byte("search"), new(Tombstone(&joined, now+1))); recent.sum(now) > 0 != c.counts {
			t.Errorf("%s: counts for %d bytes", name, recent.sum(now))
		}
	}
}
