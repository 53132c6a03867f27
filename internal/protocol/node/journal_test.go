package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestLogsDoNotPutOffACheckpoint(t *testing.T) {
	const writes, valueBytes = 1000, 64 << 10
	n := New(Config{ID: topology.MakeID(0, 1), Map: &topology.Map{Shards: 1}, Arenas: slab.Arenas{slab.NewOnHeap()}}, nil)
	var journal wire.Writer
	for seq := range uint64(writes) {
		e := &mvcc.Entry{From: 1, Safe: 1, Seq: seq + 1, Key: []byte("fare")}
		e.Version.Time, e.Value = stamp.Time(seq+1), make([]byte, valueBytes)
		journal.Put(0, &wire.Logged{Origin: 1, Run: wire.RunOf(seq, seq+1, e)})
	}
	journal.Put(0, &wire.Meta{Horizon: stamp.Vector{1: 1}, Marks: wire.Marks{1: {Epoch: 1}}})
	batch := journal.Take()
	n.Foresee(batch)
	if err := n.Replay(batch); err != nil {
		t.Fatal(err)
	}
	logs, _ := n.replicas[0].HeapBytes()
	if state := n.CheckpointBytes(); logs < writes*valueBytes || state < valueBytes || state > logs/10 {
		t.Errorf("one value counts as %d bytes, beside %d of logs", state, logs)
	}
}
