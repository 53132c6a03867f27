package gateway

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAChangeWithoutATTLNeverGainsOne(t *testing.T) {
	for _, spent := range []stamp.Time{-stamp.Second, stamp.Second} {
		a := &atomicWrite{changes: []Change{{Key: []byte("fare"), Value: []byte("455")}, {Key: []byte("hold"), TTL: 10 * stamp.Second}}}
		a.shortenTTLs(spent)
		if fare, hold := a.changes[0], a.changes[1]; fare.TTL != 0 || fare.Delete || hold.TTL != 10*stamp.Second-spent {
			t.Errorf("with %v spent, the changes are %+v", spent, a.changes)
		}
	}
}
