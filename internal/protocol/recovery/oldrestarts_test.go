package recovery

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestOldRestartsVouchOnlyForTheTimesThatTheyGave(t *testing.T) {
	var r Restarts
	for i := range stamp.Time(wire.MaxRestarts + 3) {
		r.mergeRestart(wire.Restart{Name: 100 * (i + 1), Reached: 100*(i+1) - 10})
	}
	for _, c := range []struct {
		name, t stamp.Time
		gave    bool
	}{{0, 90, true}, {0, 91, false}, {100, 190, true}, {100, 191, false}, {150, 160, false}, {300, 390, true}} {
		if gave := r.GaveLongAgo(c.name, c.t); gave != c.gave {
			t.Errorf("restart %d gave time %d: %t", c.name, c.t, gave)
		}
	}
}
