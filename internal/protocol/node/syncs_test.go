package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// sentBytes is Links that only counts.
type sentBytes int

func (*sentBytes) Open(topology.NodeID)       {}
func (*sentBytes) Unread(topology.NodeID) int { return 0 }
func (*sentBytes) Queued(topology.NodeID) int { return 0 }
func (s *sentBytes) Send(_ topology.NodeID, frames []byte) []byte {
	*s += sentBytes(len(frames))
	return frames
}

func TestNoFrameLeavesBeforeANewIncarnationIsDurable(t *testing.T) {
	self, other := topology.MakeID(0, 1), topology.MakeID(0, 2)
	group := topology.Group{{Holder: topology.Claim{Node: self, Grant: 1}}}
	cluster := &topology.Map{Shards: 1}
	cluster.Regions[0] = &topology.Region{Groups: []topology.Group{group}}
	var sent sentBytes
	n := New(Config{ID: self, Map: cluster, Arenas: slab.Arenas{slab.NewOnHeap()}}, &sent)
	n.SyncAlways()
	n.Start(0, 1, false)
	n.LinkUp(other)
	n.Flush()
	if sent > 0 || n.Dirty() || !n.SyncDue() {
		t.Fatalf("%d bytes were sent; dirty: %v; a sync is due: %v", sent, n.Dirty(), n.SyncDue())
	}
	n.BeginSync()
	n.EndSync()
	if !n.Dirty() {
		t.Fatal("nothing waits to be sent after the sync")
	}
	n.Flush()
	if sent == 0 {
		t.Error("nothing was sent after the sync")
	}
}
