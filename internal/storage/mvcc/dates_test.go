package mvcc

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

func TestALossHidesAResultByItsDate(t *testing.T) {
	const loss = 1000 * stamp.Second
	before, after := stamp.Version{Time: loss - 1}, stamp.Version{Time: loss + 1}
	for dates, hidden := range map[Dates]bool{{}: true, {Made: before}: true, {Made: before, Retimed: after}: true, {Made: after}: false} {
		result := Record{Version: stamp.Version{Time: loss - 60*stamp.Second}, Type: table.List}
		if SetDates(&result, dates); Predates(&result, loss) != hidden {
			t.Errorf("a result with the dates %v: hidden is %t", dates, !hidden)
		}
	}
}
