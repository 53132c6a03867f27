package mvcc

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/archive"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestTombstonesWithOneHashAreNotReadTogether(t *testing.T) {
	const keys, hash = 50_000, 7
	s, space := New(slab.NewOnHeap()), testutil.Must(scratch.Open(t.TempDir()))
	defer space.Close()
	alike := func(i int) []byte { return keyspacetest.KeyUnder(fmt.Sprintf("%08d", i), hash) }
	var items []archive.Item
	for i := range keys {
		items = append(items, archive.Item{Key: alike(i), Record: Record{Version: stamp.Version{Time: stamp.Time(i + 1)}, Flags: Dead}})
	}
	testutil.NoError(t, s.archive.Add(space, items, archive.Bounds{}))
	for i := 0; i < keys; i += 1000 {
		before := space.BytesRead()
		found := s.archived(hash, alike(i), always)
		if read := space.BytesRead() - before; found.Version.Time != stamp.Time(i+1) || read > 4*scratch.PageBytes {
			t.Fatalf("a lookup of key %d read %d bytes, and found %v", i, read, found.Version)
		}
	}
	met := 0
	for cursor, first := uint64(0), true; first || cursor != 0; first = false {
		before := met
		if cursor = s.ScanArchive(cursor, func([]byte, Record) { met++ }); met-before > keys/10 {
			t.Fatalf("one step has %d keys", met-before)
		}
	}
	if met != keys {
		t.Errorf("a scan met %d of %d keys", met, keys)
	}
}
