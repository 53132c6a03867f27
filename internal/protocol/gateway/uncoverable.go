package gateway

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// whyUncoverable returns the refusal of a past that is not on its way here, or nil. Such a past may
// come true, so a call waits for it, unless a crowd waits already. Anyone can make up such tokens.
func (g *Gateway) whyUncoverable(past stamp.Vector) error {
	if !g.clock.Agreed() {
		return nil
	}
	if g.namesUnknownRegion(&past) {
		return errNoRegion
	}
	past[g.home] = 0 // replicas close that time when they are asked to
	if past.Max() > g.env.Present() {
		return errAhead
	}
	return nil
}
