package clock

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Safety margins. A promise rests on each of these, so none is a matter of speed alone.
const (
	// WaitForRegions is how long a starting node waits for other regions, which may be running.
	// So a region that was in touch more recently has not begun a time of its own.
	WaitForRegions = 3 * stamp.Second
	// maxDisagreement is how far apart the only two clocks may be after a reboot, and still begin
	// cluster time without a third. The slower one can lengthen TTLs by that much.
	maxDisagreement = 250 * stamp.Millisecond
)

// Steering.
const (
	// Interval is how often an agreed clock wants readings of its neighbours.
	Interval = 500 * stamp.Millisecond
	// farAhead is the lead from which a neighbour's clock is adopted outright.
	// Slowing the faster clock instead would refuse its tokens for a minute. Reads
	// wait out any smaller lead, so it must be a small part of their time.
	farAhead = 25 * stamp.Millisecond
	// farBehind is the lag from which a neighbour is left to catch up by itself.
	farBehind = 400 * stamp.Millisecond
	// slewDivisor makes a clock that is ahead run at 15/16 speed.
	slewDivisor = 16
	// maxQueueing is how much longer than a link's shortest round trip one may be
	// and still steer. The shortest is forgotten by routeCreep with each answer,
	// so that a route that has really changed counts again in a few minutes.
	maxQueueing = 10 * stamp.Millisecond
	routeCreep  = stamp.Millisecond / 10
	// A starting node waits this long for a neighbour that is already agreed,
	// then for all its neighbours and a reference, then for a third opinion on a disagreement.
	waitForAgreed = 300 * stamp.Millisecond
	waitForAll    = 1500 * stamp.Millisecond
	waitForThird  = 5 * stamp.Second
	// behindWalls is the lead of every wall clock from which cluster time leaps.
	// It is less than the lead at which a right client's ID is refused.
	behindWalls = 200 * stamp.Millisecond
	// wallLife is how long a neighbour that has fallen silent keeps its say.
	wallLife = 10 * stamp.Second
	// longestWay is about the longest one-way delay between regions.
	longestWay = 125 * stamp.Millisecond
)

// Journalling.
const (
	// The least changes of the Offsets that are worth journalling.
	wallOffsetStep = 250 * stamp.Millisecond
	bootOffsetStep = 50 * stamp.Millisecond
)

// The relations that the code relies on. One that does not hold fails to compile.
const (
	// A neighbour keeps its say from one reading to the next.
	_ = uint64(wallLife - 2*Interval)
)
