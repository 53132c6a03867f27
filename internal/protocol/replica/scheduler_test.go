package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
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
		"a peer that is behind": {relay, busyLink{room: 2 * keptRoom, unread: maxUnread}, 0},
		"no link":               {relay, busyLink{room: -1}, -1},
		"a long wait":           {subscription{node: near, origin: 1}, busyLink{room: 9, unread: maxUnread}, 9},
		"another region":        {subscription{node: far, shippedAt: start}, busyLink{room: 9}, 9},
	} {
		s.env.Out = &c.link
		if got := s.streams.roomFor(&c.sub); got != c.want {
			t.Errorf("%s leaves room for %d bytes, want %d", name, got, c.want)
		}
	}
}

// backlogs gives a replica a backlog for each of some nodes in a third region.
func backlogs(entries int, nodes ...topology.NodeID) (*Replica, *bytesSent) {
	s, _ := activeReplica()
	out := &bytesSent{to: map[topology.NodeID]int{}}
	s.env.Out, s.env.Tuning.BacklogStep, s.env.Tuning.CompactAfter = out, 4, stamp.Never
	takeBulk(s, entries)
	for _, node := range nodes {
		s.Receive(node, &wire.Subscribe{Origin: 1, Epoch: firstEpoch, Logs: wire.AllLogs, Until: stamp.Never})
		s.LinkUp(node)
	}
	return s, out
}

type bytesSent struct {
	shipments
	to map[topology.NodeID]int
}

func (o *bytesSent) Send(to topology.NodeID, _ keyspace.Shard, m wire.Message) {
	var w wire.Writer
	w.Put(0, m)
	o.to[to] += w.Len()
}

// repairFor runs the Scheduler for some time, with more to do in each millisecond.
func repairFor(s *Replica, span stamp.Time, each func()) {
	for end := s.env.Mono + span; s.env.Mono < end; s.env.Mono += ms {
		for each(); s.env.RepairDue([]*Replica{s}); {
			s.env.SendRepair([]*Replica{s})
		}
	}
}

func TestBacklogsSplitTheShareAsFarAsEachIsGranted(t *testing.T) {
	const span, part = 250 * ms, 100 * bulkValueBytes
	a, b, slow := topology.MakeID(2, 1), topology.MakeID(2, 2), topology.MakeID(2, 3)
	s, out := backlogs(500, a, b, slow)
	perSecond := int64(stamp.Second / span)
	s.env.Repair.Share.Rate, s.env.Repair.Link(slow).Rate = 7*part*perSecond, part*perSecond
	repairFor(s, span, func() {})
	for node, want := range map[topology.NodeID]int{a: 3 * part, b: 3 * part, slow: part} {
		if got := out.to[node]; got < want || got > want*5/4 {
			t.Errorf("node %d got %d bytes, want about %d", node, got, want)
		}
	}
}

func TestABacklogShrinksThoughWritesOutrunItsShare(t *testing.T) {
	const backlog, span = 100, 200 * ms
	far := topology.MakeID(2, 1)
	s, _ := backlogs(backlog, far)
	s.env.Repair.Share.Rate = backlog * bulkValueBytes * int64(stamp.Second/span)
	repairFor(s, span/2, func() { takeBulk(s, 2) })
	if !s.streams.subs[0].backlog {
		t.Error("the backlog took under half of the time that its share allows")
	}
	if repairFor(s, span*3/4, func() { takeBulk(s, 2) }); s.streams.subs[0].backlog {
		t.Errorf("%d entries are still lacking", s.origins[1].logs[0].firm-s.streams.subs[0].sent[0])
	}
}
