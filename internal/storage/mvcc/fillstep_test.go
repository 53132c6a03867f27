package mvcc

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAMinuteOfFillsStaysBelowTheNextWrite(t *testing.T) {
	for _, every := range []stamp.Time{stamp.Millisecond / 5, 2 * stamp.Millisecond, 10 * stamp.Millisecond, 30 * stamp.Millisecond, stamp.Second} {
		for began := 1000 * stamp.Second; began < 1300*stamp.Second; began += 37 * stamp.Second {
			deleted := stamp.Version{Time: began, Rand: 1 << 50}
			last := deleted
			for at := began; at < began+60*stamp.Second; at += every {
				next := NewFill(Miss{Version: last}, at, []byte("row"), at+every, 0).Version
				if !last.Less(next) || !next.Less(deleted.Plus(4*MaxFillStep)) {
					t.Fatalf("after %v, a fill of %v has the version %v", (at - began).Duration(), last, next)
				}
				last = next
			}
		}
	}
}
