package clock

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// LatestAgo returns a time that no clock of the region had passed so long ago. It allows for
// slewing, and for the neighbours' leads, which the region's other nodes may have followed.
func (c *Clock) LatestAgo(ago stamp.Time) stamp.Time {
	var ahead stamp.Time
	near := 0
	for _, r := range c.readings {
		if !r.agreed {
			continue
		}
		lead := r.offset - c.offset
		if r.node.Region() == c.around.Region {
			lead, near = lead+r.best/2, near+1
		}
		ahead = max(ahead, lead)
	}
	if near == 0 {
		ahead = max(ahead, farAhead)
	}
	return c.Now() - ago + ago/slewDivisor + ahead
}
