package clock

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAClockThatFollowedALeapLateBoundsNoOther(t *testing.T) {
	const ms = stamp.Millisecond
	var c Clock
	mono, offset := 10*stamp.Second, 1000*stamp.Second
	c.Start(mono, mono+offset, 0)
	listen := func() {
		for range 5 {
			mono += Interval
			c.Advance(mono, mono+offset)
			c.Hear(topology.MakeID(0, 2), mono, &Report{Time: mono + offset, Agreed: true})
		}
		if margin := c.LatestAgo(16*ms) - (mono + offset - 16*ms); margin < 0 || margin > 2*ms {
			t.Errorf("the bound is %v past the neighbour's clock", margin.Duration())
		}
	}
	listen()
	offset += 500 * ms
	c.Adopt(mono + offset - 40*ms) // it has waited in a socket
	if short := mono + offset - c.LatestAgo(0); short > 0 {
		t.Errorf("after the leap, the bound is %v short", short.Duration())
	}
	listen()
}
