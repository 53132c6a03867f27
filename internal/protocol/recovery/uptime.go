package recovery

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Uptime is when some group of a region is known to have been serving. Tokens can have got
// those times from it. The node's replicas add to it, and pings spread it.
type Uptime struct{ stamp.Intervals }

// Add merges more such times. Only the latest stretches are remembered.
func (u *Uptime) Add(more ...stamp.Interval) { u.Intervals = u.Recent(more...) }

// Digest changes with the uptime, unless only its end has moved on.
func (u *Uptime) Digest() (sum stamp.Time) {
	for i, in := range u.Intervals {
		sum += in.From
		if i > 0 {
			sum -= u.Intervals[i-1].To
		}
	}
	return sum
}

// Lacks reports whether nobody is known to have served at t, though that is not too old to tell.
func (u *Uptime) Lacks(t stamp.Time) bool {
	return len(u.Intervals) > 0 && t > u.Intervals[0].From && !u.Has(t)
}

// MayLieInOutage reports whether t lies between two stretches.
func (u *Uptime) MayLieInOutage(t stamp.Time) bool { return t <= u.Began() && u.Lacks(t) }

// Began returns the start of the last stretch, or zero.
func (u *Uptime) Began() stamp.Time {
	if len(u.Intervals) == 0 {
		return 0
	}
	return u.Intervals[len(u.Intervals)-1].From
}
