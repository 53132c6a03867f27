package node

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func withLimit(limit int64, replicas int) *Node {
	n := assemble()
	n.replicas = make([]*replica.Replica, replicas)
	n.env.Tuning = DefaultTuning()
	n.setLimit(limit, false)
	return n
}

func TestLogsBorrowOnlyFreeMemory(t *testing.T) {
	const limit, replicas = 800 << 20, 4
	n := withLimit(limit, replicas)
	least := n.env.LogBytes

	const room = 400 << 20
	if n.lendToLogs(room); n.env.LogBytes < 2*replicas*least {
		t.Errorf("with half the memory free, a hot seat's log is capped at %d bytes", n.env.LogBytes)
	}
	n.logBytes = n.env.LogBytes + 1
	if n.lendToLogs(room); heapOverhead*replicas*n.env.LogBytes >= room {
		t.Errorf("logs of %d bytes a seat leave values no room", n.env.LogBytes)
	}
	if n.lendToLogs(-1); n.env.LogBytes != least {
		t.Errorf("with no room, logs are capped at %d bytes, want %d", n.env.LogBytes, least)
	}
}

func TestTheSpillIndexBorrowsOnlyFreeMemory(t *testing.T) {
	const limit, replicas = 800 << 20, 4
	n := withLimit(limit, replicas)
	least := n.env.IndexBytes

	const room = limit / 5
	if n.lendToIndex(room); n.env.IndexBytes < 2*least || replicas*n.env.IndexBytes > room {
		t.Errorf("with %d bytes free, each index may take %d", room, n.env.IndexBytes)
	}
	if n.lendToIndex(-1); n.env.IndexBytes != least {
		t.Errorf("with no room, each index may take %d bytes, want %d", n.env.IndexBytes, least)
	}
}

func TestANodeThatIsFullToTheBrimStillTakesAFewEntries(t *testing.T) {
	n, arena := withLimit(16<<20, 0), slab.NewOnHeap()
	n.env.Arenas, n.env.Reclaimer = slab.Arenas{arena}, new(mvcc.Reclaimer)
	for store, i := mvcc.New(arena), 0; arena.Bytes() < n.limit; i++ {
		store.Put(fmt.Append(nil, i), mvcc.Record{Version: stamp.Version{Time: 1}, Value: make([]byte, 1000)})
	}
	if n.measureMemory(); !n.env.Full || n.env.Headroom == 0 || n.env.Headroom > n.share(trickleShare) {
		t.Errorf("the node is full: %v, with a headroom of %d", n.env.Full, n.env.Headroom)
	}
}
