package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// A write is logged only once its past is within the floor of the region that logs it. The
// floor may never get further: if another region dies, its history ends there. The write would
// stay hidden, and go with that region's retirement.
//
// So a plain read can show every write of its region at once. Most wait at their
// gateways, which then mark them Homebound. Those wait here that come from another region, or
// that had to get their versions without delay.

// writeOnArrival lets a write go on, or holds it for its past.
func (s *writes) writeOnArrival(from topology.NodeID, req *wire.Request) {
	switch {
	case s.hasPastOf(req) || s.env.Tuning.Has(nodeview.OverlookCuts):
		s.writeInOrder(from, req)
	case !s.current:
		s.refuse(from, req.ID, wire.Elsewhere)
	case len(s.earlyWrites) >= maxWaiters:
		s.refuse(from, req.ID, wire.Behind)
	default:
		s.earlyWrites = append(s.earlyWrites, s.holdWrite(from, req))
	}
}

// hasPastOf reports whether a write may be logged, and marks it so.
func (s *writes) hasPastOf(req *wire.Request) bool {
	if !req.Write.Homebound {
		_, awaits := s.env.Awaits(&req.Cut, s.Horizon)
		req.Write.Homebound = !awaits
	}
	return req.Write.Homebound
}

// releaseEarly lets go of the writes whose past has arrived, or is not going to.
func (s *writes) releaseEarly() {
	s.earlyWrites = slices.DeleteFunc(s.earlyWrites, func(w *waiter) bool {
		if s.hasPastOf(&w.req) || s.env.Tuning.Has(nodeview.OverlookCuts) {
			s.writeInOrder(w.node, &w.req)
			return true
		}
		r, _ := s.env.Awaits(&w.req.Cut, s.Horizon)
		due := w.req.Cut[r]
		if w.node.Region() != s.home { // its token may have come a quicker way than the stream
			due -= maxTrip / 2
		}
		vain := s.env.WaitsInVain(r, due, s.env.Mono-w.since, s.env.Listen(nil, r))
		if vain {
			s.refuseCutOff(w.node, w.req.ID, r)
		}
		return vain
	})
}
