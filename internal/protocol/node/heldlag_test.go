package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestVisibilityLagShowsAHeldFloor(t *testing.T) {
	s := Status{Now: 9 * stamp.Second, Cut: stamp.Vector{1: 9 * stamp.Second}, Floor: &stamp.Vector{1: stamp.Second}}
	if lag, _ := s.VisibilityLag(1); lag != 8*stamp.Second {
		t.Errorf("the lag is %v", lag.Duration())
	}
}
