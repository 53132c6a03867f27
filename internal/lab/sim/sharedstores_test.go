package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
)

// Local reads go by an old standing and an mvcc.Reader, as those of another process would.
func TestSchedulesThatReadSharedStores(t *testing.T) {
	t.Parallel()
	if !invariants.Enabled {
		t.Skip(errNoSwitches)
	}
	var answered int64
	for seed := uint64(1); seed <= 100**storySeeds; seed++ {
		result := playOrRepeat(func(r repeat) *world {
			w := newWorld(seed, Options{})
			if w.repeat = r; w.tuning.Has(nodeview.OldStandings) {
				w.tuning.Switches |= nodeview.SharedStores
				w.playAtRandom(seed)
			}
			return w
		})
		if answered += result.Counts["reads answered at a glance"]; result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
	if t.Log(answered, "reads were answered from shared stores"); answered == 0 {
		t.Fail()
	}
}
