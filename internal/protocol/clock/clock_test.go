package clock

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const ms = stamp.Millisecond

// follow has a clock read a neighbour that is right, for so long and with these
// delays, and returns how far it is off by then.
func follow(c *Clock, span, there, back stamp.Time) stamp.Time {
	const origin = 1000 * stamp.Second
	for end := c.mono + span; c.mono < end; {
		sent := c.mono
		arrival := sent + there + back
		c.Advance(arrival, arrival+origin)
		c.Hear(topology.MakeID(1, 1), sent, &Report{Time: sent + there + origin, Agreed: true})
		next := max(arrival, sent+Interval)
		c.Advance(next, next+origin)
		c.Steer(Neighbourhood{Reference: true})
	}
	return c.Now() - c.mono - origin
}

func TestQueuesOnALinkDoNotMoveTheClock(t *testing.T) {
	for _, queued := range [][2]stamp.Time{{0, 400 * ms}, {400 * ms, 0}, {300 * ms, 300 * ms}} {
		var c Clock
		c.Start(0, 0, 0)
		follow(&c, 20*stamp.Second, 50*ms, 50*ms)
		if off := follow(&c, 60*stamp.Second, 50*ms+queued[0], 50*ms+queued[1]); off < -10*ms || off > 10*ms {
			t.Errorf("queues of %v µs put the clock off by %v", queued, off.Duration())
		}
	}
}

func TestALongerRouteIsTrustedInTime(t *testing.T) {
	var c Clock
	c.Start(0, 0, 0)
	follow(&c, 20*stamp.Second, 30*ms, 30*ms)
	c.offset -= 50 * ms
	if off := follow(&c, 300*stamp.Second, 50*ms, 50*ms); off < -2*ms || off > 2*ms {
		t.Errorf("the clock is still off by %v", off.Duration())
	}
}

// Two nodes that start together can agree on different times. A read has 88 ms.
func TestALeadThatReadsCannotWaitOutIsAdopted(t *testing.T) {
	var c Clock
	c.Start(0, 0, 0)
	follow(&c, 20*stamp.Second, ms, ms)
	ahead := c.Now() + 60*ms
	if c.Hear(topology.MakeID(0, 2), 0, &Report{Time: ahead, Agreed: true}); c.Now() < ahead {
		t.Errorf("the clock stays %v behind", (ahead - c.Now()).Duration())
	}
}
