package host

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

// The reader is ahead of the node, and may have finished by the time that it fails.
func TestAMalformedBatchFailsAReplayOnSeveralCores(t *testing.T) {
	TakeJournalsForLong(t)
	const batches = 400
	var frames wire.Writer
	for range 200 {
		frames.Put(0, &wire.Logged{})
	}
	sound := frames.Take()
	for _, bad := range []int{0, batches - 1} {
		dir := t.TempDir()
		j, _, err := wal.Open(dir, wal.Replayer{})
		for i := 0; i < batches && err == nil; i++ {
			batch := sound
			if i == bad {
				batch = []byte("no frame")
			}
			err = j.Append(batch)
		}
		if err != nil || j.Close() != nil {
			t.Fatal("cannot write the journal:", err)
		}
		arenas := slab.Arenas{slab.NewOnHeap(), slab.NewOnHeap()}
		n := node.New(node.Config{ID: topology.MakeID(0, 1), Map: &topology.Map{Shards: 1}, Arenas: arenas}, nil)
		if _, _, err := openJournal(dir, n, len(arenas)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("with batch %d malformed, the error is %v", bad, err)
		}
	}
}
