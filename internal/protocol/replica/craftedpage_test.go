package replica

import (
	"runtime"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// What a page allocates stands for its work.
func TestAPageOfCraftedKeysTakesNoMoreForThoseAfterIt(t *testing.T) {
	const crowded = 0xabcde << 44
	allocated := func(keys uint64) uint64 {
		s := versions{}
		s.holdings = &holdings{store: mvcc.New(slab.NewOnHeap())}
		for i := range keys {
			s.store.Put(keyspacetest.KeyWithHash(crowded|i%256<<36|i), mvcc.Record{Version: stamp.Version{Time: 1}})
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.page(table.CursorOf(crowded), &mvcc.Everything)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := allocated(20_000), allocated(120_000); many >= 2*few {
		t.Errorf("a page took %d bytes, against %d with a sixth of the keys", many, few)
	}
}
