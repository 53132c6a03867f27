package recovery

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAnOutageIsShortenedOnlyByAWatermarkWithinIt(t *testing.T) {
	const far = 1
	told := stamp.Intervals{{From: 10, To: 20}, {From: 30, To: 60}}
	for name, c := range map[string]struct {
		watermark    stamp.Time
		before, want stamp.Intervals
	}{
		"short of it":          {watermark: 30, want: told},
		"of the later history": {watermark: 60, want: told},
		"within it":            {watermark: 50, want: stamp.Intervals{told[0], {From: 50, To: 60}}},
		"once it was refused":  {watermark: 50, before: told, want: told},
		"past an earlier one": {
			watermark: 50, before: stamp.Intervals{{From: 30, To: 40}},
			want: stamp.Intervals{told[0], {From: 30, To: 40}, {From: 50, To: 60}},
		},
	} {
		g := newGate(new(nodeview.View))
		g.watermark[far] = c.watermark
		g.RefuseTimes(far, c.before)
		for range 2 {
			if g.hearRefusals(far, g.WithoutHeld(far, told)); !slices.Equal(g.refused[far], c.want) {
				t.Errorf("%s: it refuses %v, not %v", name, g.refused[far], c.want)
			}
		}
	}
}

func TestNoCutWaitsBeforeAnOutageThatAnotherHasEntered(t *testing.T) {
	const far = 1
	g := newGate(new(nodeview.View))
	g.RefuseTimes(far, stamp.Intervals{{From: 30, To: 60}})
	for abroad, want := range map[stamp.Time]int{30: 1, 31: 0} {
		g.ledger.stalledAbroad = (&nodeview.View{Now: 2 * nodeview.StaleAfter, Cut: stamp.Vector{far: abroad}}).StalledCut()
		var told [stamp.MaxRegions]stamp.Intervals
		if g.AddRefusedBeyondCut(&told); len(told[far]) != want {
			t.Errorf("beside a cut at %d, it reports %v", abroad, told[far])
		}
	}
}
