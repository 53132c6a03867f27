package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A replica closes what its peers report, and a newcomer closes above the replica. So
// an old report matters only if it was too far ahead of the clock to be closed.
func TestAFenceDropsTheOldIncarnationsReports(t *testing.T) {
	s, _ := activeReplica()
	env := s.env

	// The report waits for an entry of replica 1 that dies with its holder.
	s.Receive(topology.MakeID(0, 2), &wire.Sync{Replica: 1, Inc: 1, ToInc: 1, Closed: start + 3*nodeview.MaxLead, Held: wire.Positions{0, 1, 0}})
	newcomer, fence := topology.MakeID(0, 4), &wire.Probe{Purpose: wire.Fence, Epoch: firstEpoch}
	fence.Replica, fence.Members[1].Inc = 1, 2
	s.Receive(newcomer, fence)

	// The newcomer puts another entry in its place, and may yet commit more with
	// the third replica at any time after the one that it has closed.
	closed := s.closed + 2
	e := &mvcc.Entry{Seq: 1, From: closed}
	e.Own([]byte("fare"), []byte("455"))
	env.Now, env.Mono = start+4*nodeview.MaxLead, start+4*nodeview.MaxLead
	s.group.followClock()
	s.Receive(newcomer, &wire.Sync{
		Replica: 1, Inc: 2, ToInc: 1, Run: wire.RunOf(0, 1, e), Closed: closed, Held: wire.Positions{0, 1, 1},
	})
	if s.local().logs[1].firm != 1 {
		t.Fatal("the newcomer's entry was not taken")
	}
	if got := s.watermark[0]; got > closed {
		t.Errorf("the watermark is %v past all that the group's present seats have closed", (got - closed).Duration())
	}
}
