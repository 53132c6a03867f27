package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// An extension takes time to reach every reader. If its value's deadline passed meanwhile, a
// session could see the value expire and then return. So a value is not extended in its last
// moments. The call waits for the deadline and finds no value, as if it had been slow.
//
// A region that is cut off does not count, or no value could be extended during a partition.

const (
	// toPeers is ample for a write to reach two replicas, after which its region's reads wait for it.
	toPeers = 20 * ms
	// maxLag is about the most that a region's floor trails the clock with no fault.
	maxLag = maxFarTrip
)

var errLastMoments = fmt.Errorf("%w the value was about to expire; nothing was written", ErrTryAgain)

// inLastMoments reports whether an extension that is sent now may reach some reader after a deadline.
func (g *Gateway) inLastMoments(op *Op, deadline stamp.Time) bool {
	if deadline == 0 {
		return false
	}
	var lag stamp.Time
	floor := g.env.Floor()
	for r := range g.env.Map.LiveIn(topology.Everywhere) {
		if r != g.home && g.unheard&(1<<r) == 0 {
			// Its writes are taken to come as quickly as this region's go. Floors move in steps.
			lag = max(lag, min(g.env.Now-floor[r], maxLag)+2*nodeview.IdleBeat)
		}
	}
	if op.Far { // it has to reach the key's replicas first
		lag *= 2
	}
	return deadline-g.env.Now < toPeers+2*g.Queueing()+lag
}

// extends reports whether an expiry, which is zero for never, is after a deadline.
func extends(expires, deadline stamp.Time) bool { return expires == 0 || expires > deadline }

// awaitEnd is for a command's admit. It holds the Op until Outlasts, which takes none of its time.
func (g *Gateway) awaitEnd(op *Op) error {
	if op.Outlasts <= g.env.Now {
		return nil
	}
	op.deadline = max(op.deadline, g.env.Mono+op.Outlasts-g.env.Now+g.writeWait(op))
	return errLastMoments
}

// TooLate reports whether the ith key of a Get for Outlines can no longer be given a TTL, or else a deadline,
// or else neither. Its caller must leave the key alone, and answer as for a missing one once it has expired.
func (op *Op) TooLate(i int, ttl, deadline stamp.Time) bool {
	r := &op.Results[i]
	if ttl != 0 {
		deadline = r.endingAt + ttl
	}
	return r.endingAt != 0 && extends(deadline, r.Expires)
}

// noteLastMoments prepares for TooLate.
func (g *Gateway) noteLastMoments(op *Op) {
	for i := range op.Results {
		// An atomic write shows only after two more rounds.
		if r := &op.Results[i]; r.Found && r.Expires != 0 && g.inLastMoments(op, r.Expires-toPeers) {
			r.endingAt = g.env.Now
		}
	}
}
