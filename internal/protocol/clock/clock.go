// Package clock keeps a node's cluster time.
//
// No promise depends on clocks, but one node's skew would add to every wait for
// its writes. So the wall clock only seeds cluster time. After that it runs on
// the monotonic clock and is steered towards the node's neighbours, and a
// stepped wall clock moves nothing.
package clock

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

const (
	// Interval is how often an agreed clock wants readings of its neighbours.
	Interval = 500 * stamp.Millisecond
	// farAhead is the lead from which a neighbour's clock is adopted outright.
	// Slowing the faster clock instead would refuse its tokens for a minute.
	farAhead = 100 * stamp.Millisecond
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
)

// Clock is not safe for concurrent use.
type Clock struct {
	mono, wall stamp.Time
	started    stamp.Time
	// offset turns monotonic time into cluster time; debt is yet to be slewed off it.
	// It is not agreed below least, since replicas cannot go back on what they closed.
	offset, debt, least stamp.Time
	agreed, leapt       bool
	steered             stamp.Time
	readings            []reading
	// shortest outlives the readings, which lapse while a link's queue is long.
	shortest map[topology.NodeID]stamp.Time
}

// reading is what is known of one neighbour's clock.
type reading struct {
	node   topology.NodeID
	at     stamp.Time // monotonic
	offset stamp.Time
	// best is the shortest recent round trip. Much longer ones are lopsided.
	best   stamp.Time
	agreed bool
}

// Start seeds the clock from the wall, but no earlier than notBefore.
func (c *Clock) Start(mono, wall, notBefore stamp.Time) {
	*c = Clock{mono: mono, wall: wall, started: mono, offset: max(wall, notBefore) - mono, least: notBefore - mono}
	c.shortest = map[topology.NodeID]stamp.Time{}
}

// Advance tells the time, and returns cluster time. Once agreed, that never
// goes back.
func (c *Clock) Advance(mono, wall stamp.Time) stamp.Time {
	if c.debt > 0 {
		paid := min(c.debt, mono/slewDivisor-c.mono/slewDivisor)
		c.offset, c.debt = c.offset-paid, c.debt-paid
	}
	c.mono, c.wall = mono, wall
	return c.Now()
}

// Now returns cluster time.
func (c *Clock) Now() stamp.Time { return c.mono + c.offset }

// Agreed reports whether the time has been agreed with other nodes. Nothing may
// be stamped before.
func (c *Clock) Agreed() bool { return c.agreed }

// Observe takes a neighbour's answer to a question asked at monotonic time sent.
func (c *Clock) Observe(node topology.NodeID, sent, theirs stamp.Time, agreed bool) {
	trip := c.mono - sent
	if trip < 0 || sent < c.started {
		return
	}
	shortest, known := c.shortest[node]
	if shortest += routeCreep; !known || trip < shortest {
		shortest = trip
	}
	if c.shortest[node] = shortest; c.agreed && trip > shortest+maxQueueing {
		return
	}
	i := slices.IndexFunc(c.readings, func(r reading) bool { return r.node == node })
	if i < 0 {
		i, c.readings = len(c.readings), append(c.readings, reading{node: node, best: trip})
	}
	r := &c.readings[i]
	r.best = min(r.best+r.best/16+10, trip)
	// Their clock read at least this when the answer arrived.
	least := theirs - c.mono
	if trip <= r.best+r.best/8+stamp.Millisecond || agreed != r.agreed {
		r.at, r.offset, r.agreed = c.mono, least+min(r.best, 2*farAhead+farAhead/2)/2, agreed
	}
}

// Least returns the earliest time that the clock would agree on, or zero once it has.
func (c *Clock) Least() stamp.Time {
	if c.agreed {
		return 0
	}
	return max(c.mono+c.least, 0)
}

// NotBefore takes on a neighbour's Least, which a node with an empty disk lacks.
func (c *Clock) NotBefore(least stamp.Time) { c.least = max(c.least, least-c.mono) }

// Adopt takes a time that another node's agreed clock has shown, if this clock
// is not agreed or is far behind. Erring early is safe: a clock that is behind
// catches up at once.
func (c *Clock) Adopt(theirs stamp.Time) {
	if !c.agreed || theirs-c.Now() > farAhead {
		c.offset, c.debt, c.agreed, c.leapt = max(theirs-c.mono, c.least), 0, true, true
	}
}

// Leapt reports whether the clock was agreed or jumped since the last call.
// Other nodes must then be told, or they would refuse this one's tokens.
func (c *Clock) Leapt() bool {
	leapt := c.leapt
	c.leapt = false
	return leapt
}

// Steer corrects the clock. Near is how many neighbours the node has in region.
// Reference says that it is one of the three that the others there follow.
func (c *Clock) Steer(region stamp.Region, near int, reference bool) {
	c.readings = slices.DeleteFunc(c.readings, func(r reading) bool { return c.mono-r.at > 6*Interval })
	if !c.agreed {
		c.found(region, near, reference)
		return
	}
	if c.mono-c.steered < Interval/2 {
		return
	}
	c.steered = c.mono
	var sum, count stamp.Time
	for _, r := range c.readings {
		if lead := r.offset - (c.offset - c.debt); r.agreed && lead > -4*farAhead && c.mono-r.at < 2*Interval {
			sum, count = sum+lead, count+1
		}
	}
	step := sum / max(count, 1) / 3
	// A faint pull keeps cluster time near wall clocks that are sane.
	if lead := c.wall - c.Now(); lead > -stamp.Second && lead < stamp.Second {
		step += min(max(lead, -stamp.Millisecond), stamp.Millisecond) / 32
	}
	if c.debt -= step; c.debt < 0 {
		c.offset, c.debt = c.offset-c.debt, 0
	}
}

// found agrees on the median of the neighbours' wall clocks, when none of them
// has a cluster time to adopt.
func (c *Clock) found(region stamp.Region, near int, reference bool) {
	offsets := []stamp.Time{c.offset}
	heard := 0
	for _, r := range c.readings {
		offsets = append(offsets, r.offset)
		if r.node.Region() == region {
			heard++
		}
	}
	slices.Sort(offsets)
	lower, upper := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	wait := waitForAgreed
	switch {
	case heard == 0:
		return
	case len(offsets) == 2 && upper-lower > stamp.Second:
		wait = waitForThird
	case heard < near || !reference:
		wait = waitForAll
	}
	if c.mono-c.started >= wait {
		c.offset, c.agreed, c.leapt = max(lower, c.least), true, true
	}
}
