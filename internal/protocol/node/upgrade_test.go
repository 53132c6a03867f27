package node

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestAnUpgradedJournalSaysWhereTheOldReleaseEnded(t *testing.T) {
	cluster := &topology.Map{Shards: 1, Regions: [stamp.MaxRegions]*topology.Region{{Groups: make([]topology.Group, 1)}}}
	replay := func(batches [][]byte) *Node {
		n := New(Config{ID: topology.MakeID(0, 1), Map: cluster, Arenas: slab.Arenas{slab.NewOnHeap()}}, nil)
		for _, batch := range batches {
			n.Foresee(batch)
		}
		for _, batch := range batches {
			if err := n.Replay(batch); err != nil {
				t.Fatal(err)
			}
		}
		return n
	}
	var released wire.Writer
	set := &mvcc.Entry{From: 1, Safe: 1, Seq: 1, Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: 9}, Value: []byte("399")}}
	released.Put(0, &wire.Logged{Origin: 1, Run: wire.Run{Last: 1, Entries: []*mvcc.Entry{set}}})
	journal := [][]byte{released.Take()}
	n := replay(journal)
	n.Start(0, stamp.Second, true)
	for batch := range n.TakeJournal() {
		journal = append(journal, slices.Clone(batch))
	}
	if again := replay(journal); !again.upgrade.keptMixed || !again.env.Mixed.HasEvery() {
		t.Error("what follows would be taken for the old release's")
	}
}
