package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func TestOnlyLatenessFromSmallStepsIsExcused(t *testing.T) {
	for name, story := range map[string]struct {
		keys     int
		staysCut bool
		failure  string
	}{
		"a copy of some steps":     {keys: 600},
		"a copy that goes on":      {keys: 2000, failure: "real steps false"},
		"a region that hears none": {keys: 40, staysCut: true, failure: "real steps true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tiny := func(p *plan) { p.tuning.LogBytes, p.tuning.CopyBytes, p.wan[0][1], p.wan[1][0] = 1, 1, 40*ms, 40*ms }
			result := playOrRepeat(func(r repeat) *world {
				w := newWorld(0, Options{})
				w.repeat = r
				w.tell(Chaos, []int{3, 3}, tiny, func(w *world) { writeDuringACut(w, story.keys, story.staysCut) })
				return w
			})
			if story.failure == "" && (result.Err != nil || result.Counts[lateCount] != 1) {
				t.Errorf("it was late %d times, and ended with %v", result.Counts[lateCount], result.Err)
			}
			if story.failure != "" && !strings.Contains(fmt.Sprint(result.Err), story.failure) {
				t.Errorf("it ended with %v", result.Err)
			}
		})
	}
}

func writeDuringACut(w *world, keys int, staysCut bool) {
	w.runFor(second)
	mend, m := w.isolateRegion(0), w.machines[0]
	for i := range keys {
		m.submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{fmt.Append(nil, i)}, Done: func(*gateway.Op) {}})
	}
	w.set(m, 0, newSession())
	w.runFor(3 * second)
	if w.undo = nil; !staysCut {
		mend()
	}
}

func TestManyLateSchedulesFailASweep(t *testing.T) {
	for late, fails := range map[int64]bool{12: false, 200: true} {
		if err := CheckLateness(map[string]int64{"schedules": 1_000_000, lateCount: late}); (err != nil) != fails {
			t.Errorf("%d in a million gave %v", late, err)
		}
	}
}
