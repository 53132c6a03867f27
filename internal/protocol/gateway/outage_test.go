package gateway

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// One replica is dead and being rebuilt, and a second has stalled. Calls must not pile up
// at that one, or it would never get back to the present.
func TestANewcomerThatRefusesIsNoPartOfAQuorum(t *testing.T) {
	l := newLonely(t)
	m, region := *l.env.Map, *l.env.Map.Regions[0]
	for i := len(region.Nodes); i < 5; i++ {
		region.Nodes = append(region.Nodes, topology.Node{ID: topology.MakeID(0, i+1), Zone: fmt.Sprint(i)})
	}
	dead, stalled, sound, newcomer := l.peer(region.Nodes[1].ID), l.peer(region.Nodes[2].ID), l.peer(region.Nodes[3].ID), l.peer(region.Nodes[4].ID)
	region.Groups = []topology.Group{{
		{Holder: topology.Claim{Node: dead.id, Grant: 1}, Next: topology.Claim{Node: newcomer.id, Grant: 2}},
		{Holder: topology.Claim{Node: stalled.id, Grant: 1}},
		{Holder: topology.Claim{Node: sound.id, Grant: 1}},
	}}
	m.Regions[0] = &region
	l.node.SetMap(&m)
	stalled.up, sound.up, newcomer.up = true, true, true

	calls, turnedAway := 0, 0
	for began := l.mono; l.mono < began+stamp.Second; calls++ {
		op := &Op{Done: func(*Op) {}}
		op.started, op.parts = true, []part{{}}
		if l.refuseForOutage(op) != nil {
			turnedAway++
		} else {
			op.since, op.deadline = l.env.Mono, l.env.Mono+l.readWait(op)
			l.track(op)
			l.bind(op)
			l.startRound(op, wire.Snapshot)
			l.Proceed()
		}
		for _, op := range l.ops {
			for op != nil && (op.parts[0].to == sound || op.parts[0].to == newcomer) {
				l.hear(op.parts[0].to)
				l.onReply(op.parts[0].to, &wire.Reply{ID: op.partID(0), Outcome: wire.Elsewhere})
				l.Proceed()
			}
		}
		sound.ponged(l.env.Mono, l.env.Mono)
		newcomer.ponged(l.env.Mono, l.env.Mono)
		l.node.ExpectReads() // which keeps its heartbeat quick
		l.tick(0)
	}
	if turnedAway < calls*3/4 {
		t.Errorf("%d of %d calls were refused at once", turnedAway, calls)
	}
}

// A pipeline's commands share a request, and those of sound shards are run again if it is
// refused. They cannot be if it may have written.
func TestACallThatIsRefusedAtOnceHasWrittenNothing(t *testing.T) {
	for _, kind := range []Kind{Get, Outbid, Set, Del, Expire} {
		l := newLonely(t)
		l.clock.(*clock.Clock).Adopt(l.env.Now)
		l.tick(0)
		l.outages[0] = &outage{until: stamp.Never, trialAt: l.env.Mono - 2*calmTrip, refusal: ErrTryAgain}
		refused := false
		op := &Op{Kind: kind, Plain: true, Keys: [][]byte{[]byte("fare")}, Done: func(op *Op) { refused = op.Refused() }}
		l.node.Submit(op)
		if !refused || op.MayHaveWritten() {
			t.Errorf("kind %d: refused at once: %v; may have written: %v", kind, refused, op.MayHaveWritten())
		}
	}
}
