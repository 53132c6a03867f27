package clock

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Brief is a Clock at one moment. It holds no pointers, so it can be copied to another process.
type Brief struct {
	mono, wall, offset stamp.Time
	leap               wallLeap
	// latest is what LatestAgo gave for no time at all.
	latest stamp.Time
	agreed bool
}

// Brief returns the Clock as it stands.
func (c *Clock) Brief() Brief {
	return Brief{mono: c.mono, wall: c.wall, offset: c.offset, leap: c.leap, latest: c.LatestAgo(0), agreed: c.agreed}
}

// Follower goes by another Clock of its machine, and has no neighbours. The zero Follower is not agreed.
type Follower struct {
	Clock
	latest stamp.Time
}

// Follow takes a Brief that is so old.
func (f *Follower) Follow(b *Brief, age stamp.Time) {
	f.mono, f.wall, f.offset, f.leap, f.agreed = b.mono+age, b.wall+age, b.offset, b.leap, b.agreed
	f.latest = min(b.latest+age, stamp.Never)
}

// LatestAgo is the other Clock's.
func (f *Follower) LatestAgo(ago stamp.Time) stamp.Time {
	if f.latest == stamp.Never {
		return stamp.Never
	}
	return f.latest - ago + ago/slewDivisor
}
