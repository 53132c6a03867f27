package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology/topologytest"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

type noLinks struct{}

func (noLinks) Open(topology.NodeID)                {}
func (noLinks) Send(topology.NodeID, []byte) []byte { return nil }
func (noLinks) Unread(topology.NodeID) int          { return 0 }
func (noLinks) Queued(topology.NodeID) int          { return 0 }

// A grant of zero means no limit, and a link comes up just as its backlog is to leave.
func TestEveryPingOnANewLinkHasAGrant(t *testing.T) {
	m := topologytest.OneGroup(t)
	l, far := New(Config{ID: m.Regions[0].Nodes[0].ID, Map: m, Arenas: slab.Arenas{slab.NewOnHeap()}}, noLinks{}), topology.MakeID(1, 1)
	l.Start(0, stamp.Second, false)
	l.Tick()
	l.LinkUp(far)
	var reader wire.Reader
	pings := 0
	for frames := l.peer(far).out.Take(); len(frames) > 0; {
		_, m, rest, err := reader.Next(frames)
		if err != nil {
			t.Fatal(err)
		}
		if ping, ok := m.(*wire.Ping); ok {
			if pings++; ping.Grant == 0 {
				t.Errorf("ping %d lifts the limit on repair", pings)
			}
		}
		frames = rest
	}
	if pings == 0 {
		t.Error("no ping was sent")
	}
}
