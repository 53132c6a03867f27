package sim

import (
	"runtime"
	"testing"
)

func TestSchedulesWithScopes(t *testing.T) {
	const seeds = 200
	counts := map[string]int64{}
	for result := range Many(1, seeds, runtime.GOMAXPROCS(0), Options{Scopes: true}) {
		if result.Err != nil {
			t.Errorf("%v\nreplay: %s", result.Err, result.Replay())
		}
		for what, n := range result.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{
		"far reads checked", "far writes acknowledged", "scopes changed under load", "changes of scope refused",
		"refused: across scopes", "moves completed", "fault: region added", "fault: region retired", "fault: regions cut",
	} {
		if counts[what] == 0 {
			t.Errorf("%d schedules had no %q", seeds, what)
		}
	}
}
