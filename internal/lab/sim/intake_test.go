package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
)

// The short path of a plain entry skips only questions whose answers are known, so no message can tell it from the long one.
func TestAPlainEntrysShortPathChangesNoMessage(t *testing.T) {
	if !invariants.Enabled {
		t.Skip(errNoSwitches)
	}
	t.Parallel()
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			opts := Options{Decisions: seed%4 == 0}
			short, long := newWorld(seed, opts), newWorld(seed, opts)
			short.tuning.Switches = short.tuning.Switches&^nodeview.DecodeEntries | nodeview.ChainEntries
			long.tuning.Switches |= nodeview.DecodeEntries
			short.playAtRandom(seed)
			long.playAtRandom(seed)
			if a, b := short.result, long.result; a.Digest != b.Digest {
				t.Errorf("the traffic differs, after %d and %d events", a.Counts["events"], b.Counts["events"])
			}
		})
	}
}
