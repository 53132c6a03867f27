package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The second region first misses near the end of the first one's load.
func TestFillsOfASlowRegionAndAQuickOneSoonEnd(t *testing.T) {
	expectFailure(t, "a key is loaded again and again", "have not ended", Chaos, []int{3, 3}, slowHeartbeat, func(w *world) {
		w.runFor(second)
		takes, late, loads := [2]stamp.Time{4 * second, 200 * ms}, [2]stamp.Time{0, 2900 * ms}, 0
		for began := w.now; w.now < began+30*second; w.runFor(w.spread(ms, 20*ms)) {
			if r := w.IntN(2); w.now >= began+late[r] {
				w.loadInTurn(w.regions[r][0], takes[r], &loads)
			}
		}
		if loads > 8 {
			w.failf("after %d loads, the fills have not ended", loads)
		}
	})
}
