package clock

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// How a node that starts again works out the time, should no running node tell it.

// Boot relates the monotonic clock to the machine's boot clock. That one cannot be
// set and outlives the process, so it measures how long a node was down.
type Boot struct {
	// ID changes when the machine starts again, and is zero if unknown.
	ID uint64
	// Lead is how far the boot clock is ahead of the monotonic clock.
	Lead stamp.Time
}

// Offsets say how far the machine's clocks are ahead of cluster time. A node journals them.
type Offsets struct {
	Wall, Boot stamp.Time
	BootID     uint64
}

// Near reports whether o may stand for other.
func (o *Offsets) Near(other Offsets) bool {
	wall, boot := o.Wall-other.Wall, o.Boot-other.Boot
	return max(wall, -wall) <= wallOffsetStep && max(boot, -boot) <= bootOffsetStep
}

// past is what the clock is told before Start.
type past struct {
	boot     Boot
	recalled Offsets
	trusted  bool
}

// Trust takes an operator's word that the wall clock is not ahead. Start keeps it.
func (c *Clock) Trust(trusted bool) { c.trusted = trusted }

// mayStartCutOff reports whether the node can tell the time without the other regions.
// Those may be running, and would have to follow a time that is ahead, which ends their
// TTLs early. Wall clocks cannot tell a long outage from having been set forward, so it
// takes a boot clock that has measured the outage. A region that is founded has no past
// to measure from.
func (c *Clock) mayStartCutOff() bool {
	if c.trusted || c.around.Founding && !c.journalled {
		return true
	}
	measured := c.byBootClock()
	return c.journalled && measured != stamp.Never && !c.refuted(measured-c.mono)
}

// breakTie chooses between two wall clocks that disagree, and returns an offset that the
// time is no later than. If the slow one is wrong, it would shorten the outage and so
// lengthen every TTL. So with no evidence for either, the node waits for a third.
func (c *Clock) breakTie(estimates []stamp.Time, lower, upper stamp.Time) (wall stamp.Time, stranded bool) {
	earlier, later := min(estimates[0], estimates[1]), max(estimates[0], estimates[1])
	switch {
	case !c.journalled || c.byBootClock() != stamp.Never:
		return lower, false
	case later-earlier <= maxDisagreement || c.refuted(earlier):
		return upper, false
	case c.trusted:
		c.least = max(c.least, c.offset)
		return lower, false
	}
	return lower, true
}

// SetBoot says which boot the node runs in. Start keeps it.
func (c *Clock) SetBoot(b Boot) { c.boot = b }

// Recall takes the last Offsets from before a restart. Start keeps them.
func (c *Clock) Recall(o Offsets) { c.recalled = o }

// Offsets returns the present ones.
func (c *Clock) Offsets() Offsets {
	return Offsets{Wall: c.wall - c.Now(), Boot: c.boot.Lead - c.offset, BootID: c.boot.ID}
}

// estimate returns the wall clock less its error before the restart, unless the
// journals show that it has been put right since.
//
// A node that is cut off takes the earliest time that any of its clocks gives and the
// journals allow. The other regions may be running. It can catch up with them later,
// but would take them with it if it were ahead.
func (c *Clock) estimate() stamp.Time {
	corrected := c.wall - c.recalled.Wall
	if c.refuted(corrected - c.mono) {
		corrected = c.wall
	}
	if !c.cutOff() {
		return corrected
	}
	earliest := stamp.Never
	for _, t := range [...]stamp.Time{c.wall, corrected, c.byBootClock()} {
		if !c.refuted(t - c.mono) {
			earliest = min(earliest, t)
		}
	}
	if earliest == stamp.Never {
		return c.wall
	}
	return earliest
}

// byBootClock returns cluster time as the boot clock has kept it, or Never if the
// machine has started again.
func (c *Clock) byBootClock() stamp.Time {
	if c.boot.ID == 0 || c.boot.ID != c.recalled.BootID {
		return stamp.Never
	}
	return c.mono + c.boot.Lead - c.recalled.Boot
}

// cutOff reports whether some other region has given no reading.
func (c *Clock) cutOff() bool {
	unheard := c.around.Others
	for _, r := range c.readings {
		unheard &^= 1 << r.node.Region()
	}
	return unheard != 0
}

// refuted reports whether the journals show an offset to be too early.
func (c *Clock) refuted(offset stamp.Time) bool { return offset < c.least-stamp.Second }
