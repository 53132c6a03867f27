package replica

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
	room := s.env.Out.Room(sub.node)
	relays := sub.origin != s.home && sub.node.Region() == s.home
	if room <= 0 || !relays || s.env.Mono-sub.shippedAt > relayPatience {
		return room
	}
	return max(min(room-keptRoom, relayWindow-s.env.Out.Unread(sub.node)), 0)
}
