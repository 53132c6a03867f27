package clock

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// LatestAgo returns a time that no clock of the region had passed so long ago. It allows for
// slewing, and for the neighbours' leads, which the region's other nodes may have followed.
//
// It is stamp.Never without a reading from the region, or soon after a leap. Each node follows one
// when it hears of it, and is then behind by as long as that word had waited.
func (c *Clock) LatestAgo(ago stamp.Time) stamp.Time {
	var ahead stamp.Time
	near := 0
	for _, r := range c.readings {
		if !r.agreed || r.at < c.leaptAt {
			continue
		}
		lead := r.offset - c.offset
		if r.node.Region() == c.around.Region {
			lead, near = lead+r.best/2, near+1
		}
		ahead = max(ahead, lead)
	}
	if near == 0 || c.mono-c.leaptAt < 3*Interval {
		return stamp.Never
	}
	return c.Now() - ago + ago/slewDivisor + ahead
}
