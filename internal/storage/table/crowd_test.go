package table

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

const craftedPrefix, craftedHash = "crafted:", 0xabcde << 44

// craftedKeys returns keys of one segment, with so many hashes among them.
func craftedKeys(n, hashes int) (keys []string) {
	for i := range n {
		keys = append(keys, string(keyspacetest.KeyUnder(fmt.Sprintf("%s%08d", craftedPrefix, i), craftedHash|uint64(i%hashes)<<slab.RefBits)))
	}
	return keys
}

// undisplaced returns how many keys lie at craftedHash.
func (p *pair) undisplaced() (n int) {
	p.table.Range(CursorOf(craftedHash), CursorOf(craftedHash)+1, func([]byte, Record) { n++ })
	return n
}

func TestCraftedKeysAreSpreadBySecretAndOutlastARestart(t *testing.T) {
	keys, arena := craftedKeys(5000, 1), mapped(t)
	pairs := []*pair{newPair(t, arena), newPair(t, arena)}
	for _, p := range pairs {
		for _, key := range keys {
			p.put(key, Record{Value: []byte(key)})
		}
		kept := p.table.Keep()
		p.table = New(arena)
		p.table.Resume(&kept)
		p.checkAll()
		if n := p.undisplaced(); n > 2*splitKeys {
			t.Errorf("a lookup passes %d keys", n)
		}
		if at := CursorOf(craftedHash); !p.table.Displaces(at) || p.table.Displaces(at+DistrictCursors) {
			t.Error("the table names the wrong districts")
		}
	}
	if last := []byte(keys[len(keys)-1]); pairs[0].table.Locate(craftedHash, last) == pairs[1].table.Locate(craftedHash, last) {
		t.Error("two tables have one secret")
	}
}

// A district's closed segments go on taking displaced keys.
func TestASegmentOutgrowsTheLargestClass(t *testing.T) {
	for _, arena := range []*slab.Arena{mapped(t), slab.NewOnHeap()} {
		x := newIndex(arena)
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
