package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// An entry crosses a connection once, unless its receiver says that it has missed a run.
//
// A subscription for repair ends as soon as it is served, and the next may come a heartbeat later.
// Each says what its sender held then, which leaves out all that is still on its way. If either end
// is slow, that is seconds of writes. So a subscription goes on from where the last one ended.
//
// No promise rests on this. A receiver takes a run only if it follows what is held, and otherwise rewinds.
// See journal/decisions/repair/late-is-not-lost.md.
type endedSubscription struct {
	node   topology.NodeID
	origin stamp.Region
	sent   wire.Positions
	at     stamp.Time
}

func (s *streams) noteEnded(sub *subscription) {
	s.ended = append(s.ended, endedSubscription{sub.node, sub.origin, sub.sent, s.env.Mono})
}

// reopen returns a new subscription.
func (s *streams) reopen(node topology.NodeID, origin stamp.Region) subscription {
	sub := subscription{node: node, origin: origin}
	if i := slices.IndexFunc(s.ended, func(e endedSubscription) bool { return e.node == node && e.origin == origin }); i >= 0 {
		sub.sent = s.ended[i].sent
		s.ended = slices.Delete(s.ended, i, i+1)
	}
	return sub
}
