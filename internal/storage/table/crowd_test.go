package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestACrowdShutsOutOnlyItsOwnKind(t *testing.T) {
	const place = 0xabcde << 44
	rng := rand.New(rand.NewPCG(1, 2))
	alike := func(prefix string) []byte { return keyspacetest.KeyUnder(prefix, place|rng.Uint64()>>20) }
	for name, prefix := range map[string]func(i int) string{
		"one prefix": func(int) string { return "tenant:1:pages::" },
		"all that a grant allows": func(int) string {
			return "tenant:1" + string(keyspacetest.KeyWithHash(rng.Uint64()))
		},
		"one prefix after another": func(i int) string { return fmt.Sprintf("tenant:1:%07d", i/CrowdKeys*i) },
	} {
		table := New(mapped(t))
		for i := range 3 * CrowdKeys {
			if key := alike(prefix(i)); !table.Crowded(key) {
				table.Put(keyspace.Hash(key), key, Record{})
			}
		}
		if keys := table.Len(); keys < CrowdKeys || keys > CrowdKeys*3/2 {
			t.Errorf("%s: %d keys were taken", name, keys)
		}
		for _, other := range []string{"fare:LH4", "tenant:2:pages::", "tenant:2", keyspace.GroupPrefix + "f"} {
			if table.Crowded(alike(other)) {
				t.Errorf("%s: a key under %q is refused", name, other)
			}
		}
	}
}

// Writes that were under way when their crowd filled up must all be stored.
func TestASegmentOutgrowsTheLargestClass(t *testing.T) {
	for _, arena := range []*slab.Arena{mapped(t), slab.NewOnHeap()} {
		x := newIndex(arena, nil)
		for x.depth < maxDepth {
			x.deepen()
		}
		before, sorted := arena.Bytes(), make([]slot, slab.MaxBlockBytes/slotBytes)
		for i := range sorted {
			sorted[i] = newSlot(7, slab.Ref(i+1))
		}
		x.build(0, maxDepth, sorted)
		s := x.segment(7)
		if first := s.seek(7); s.used != len(sorted) || s.slots[first+len(sorted)-1] != sorted[len(sorted)-1] {
			t.Fatalf("the segment has %d of %d keys", s.used, len(sorted))
		}
		clear(s.slots)
		s.used = 0
		if x.refit(s); arena.Bytes() > before+1<<20 {
			t.Errorf("the arena keeps %d bytes more", arena.Bytes()-before)
		}
	}
}

// A node may have a replica of each of 16,384 shards, and as many of a scope's.
func TestAnArenaHoldsTheTablesOfEveryShard(t *testing.T) {
	arena, key := mapped(t), []byte("key")
	tables := make([]*Table, 2*keyspace.Slots)
	for i := range tables {
		tables[i] = New(arena)
		tables[i].Put(keyspace.Hash(key), key, Record{})
	}
	// The last ones' blocks move into the holes that the first leave.
	for _, table := range tables[:keyspace.Slots] {
		table.Clear()
	}
	for i, table := range tables[keyspace.Slots:] {
		if _, found := table.Get(keyspace.Hash(key), key); !found {
			t.Fatalf("table %d has lost its key", i)
		}
	}
}
