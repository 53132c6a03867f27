package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A backlog that one replica passes on to a local peer shares the link with the
// writes of clients, and must not hold them up: neither by using up the link's room,
// nor by piling up in the system's buffers, where they would queue behind it.
const (
	// relayWindow is what may be unread on the link: a few milliseconds of work.
	relayWindow = 512 << 10
	// keptRoom is left to the group's own entries.
	keptRoom = 128 << 10
	// relayPatience is how long a relay gives way. It then takes a step, so that a
	// link that is always busy still carries it.
	relayPatience = 50 * ms
)

// roomFor is Outbox.Room for one subscription.
func (s *Replica) roomFor(sub *subscription) int {
	if sub.origin == s.home {
		return s.env.Out.Room(sub.node)
	}
	return s.roomForBulk(sub.node, sub.shippedAt)
}

// roomForBulk is Outbox.Room for a relay or a copy, which last took a step at sentAt.
func (s *Replica) roomForBulk(node topology.NodeID, sentAt stamp.Time) int {
	room := s.env.Out.Room(node)
	if room <= 0 || node.Region() != s.home || s.env.Mono-sentAt > relayPatience {
		return room
	}
	return max(min(room-keptRoom, relayWindow-s.env.Out.Unread(node)), 0)
}
