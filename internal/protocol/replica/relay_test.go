package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

type busyLink struct {
	shipments
	room, unread int
}

func (l *busyLink) Room(topology.NodeID) int   { return l.room }
func (l *busyLink) Unread(topology.NodeID) int { return l.unread }

func TestARelayGivesWayToTheGroupsWrites(t *testing.T) {
	s, _ := activeReplica()
	near, far := topology.MakeID(0, 2), topology.MakeID(1, 1)
	relay := subscription{node: near, origin: 1, shippedAt: start}
	for name, c := range map[string]struct {
		sub  subscription
		link busyLink
		want int
	}{
		"an idle link":          {relay, busyLink{room: 2 * keptRoom}, keptRoom},
		"little room":           {relay, busyLink{room: keptRoom}, 0},
		"a peer that is behind": {relay, busyLink{room: 2 * keptRoom, unread: relayWindow}, 0},
		"no link":               {relay, busyLink{room: -1}, -1},
		"a long wait":           {subscription{node: near, origin: 1}, busyLink{room: 9, unread: relayWindow}, 9},
		"another region":        {subscription{node: far, shippedAt: start}, busyLink{room: 9}, 9},
	} {
		s.env.Out = &c.link
		if got := s.roomFor(&c.sub); got != c.want {
			t.Errorf("%s leaves room for %d bytes, want %d", name, got, c.want)
		}
	}
}
