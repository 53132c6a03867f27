package clock

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// This is expected to fail, for the known issue of needless BADID. The clock knows no
// shorter round trip, and takes the queue for the link's length.
func TestAQueueFromTheStartDoesNotMoveTheClock(t *testing.T) {
	var c Clock
	c.Start(0, 0, 0)
	off := follow(&c, 60*stamp.Second, 50*ms, 650*ms)
	if off > -250*ms {
		t.Fatal("this passes now, so make it an ordinary test")
	}
	t.Logf("expected to fail, for a known issue: the clock is off by %v, which is more than an ID may lead it", off.Duration())
}
