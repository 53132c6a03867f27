package sim

import (
	"flag"
	"runtime"
	"testing"
)

var watchSeeds = flag.Uint64("watch-seeds", 200, "how many schedules with watchers to run; half as many more have scopes, and decisions")

func TestWatchersInSchedules(t *testing.T) {
	counts := map[string]int64{}
	for i, opts := range []Options{{Watches: true}, {Watches: true, Scopes: true}, {Watches: true, Decisions: true}} {
		for result := range Many(1, *watchSeeds/uint64(1+3*min(i, 1)), runtime.GOMAXPROCS(0), opts) {
			if result.Err != nil {
				t.Fatalf("seed %d: %v\nreplay: %s", result.Seed, result.Err, result.Replay())
			}
			for what, n := range result.Counts {
				counts[what] += n
			}
		}
	}
	for _, what := range []string{
		"events: set", "events: del", "events: expired", "watches resumed", "watches reset",
		"watches refused: out of scope", "watchers' copies checked", "watchers judged",
	} {
		if counts[what] == 0 {
			t.Errorf("no schedule had %q", what)
		}
	}
}
