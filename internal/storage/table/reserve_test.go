package table

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestATableIsFilledInHashOrderWithoutCrowding(t *testing.T) {
	const keys = 50_000
	from, to := New(slab.NewOnHeap()), New(slab.NewOnHeap())
	for i := range keys {
		key := fmt.Append(nil, i)
		if from.Put(keyspace.Hash(key), key, Record{Value: key}); i%50 == 0 {
			to.Put(keyspace.Hash(key), key, Record{Value: key})
		}
	}
	farthest := 0
	from.Range(0, Cursors, func(key []byte, r Record) {
		hash := keyspace.Hash(key)
		to.Reserve(hash, keys)
		to.Put(hash, key, r)
		s, i, _ := to.find(tagOf(hash), key)
		farthest = max(farthest, i-s.home(tagOf(hash)), s.home(tagOf(hash))-i)
	})
	if farthest > 100 || to.Len() != keys || to.arena.LiveBytes() > from.arena.LiveBytes()*21/20 {
		t.Errorf("a key lay %d slots from its home; %d keys take %d bytes, and took %d", farthest, to.Len(), to.arena.LiveBytes(), from.arena.LiveBytes())
	}
	from.Range(0, Cursors, func(key []byte, _ Record) {
		if r, _ := to.Get(keyspace.Hash(key), key); !bytes.Equal(r.Value, key) {
			t.Fatalf("%s has %q", key, r.Value)
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(Append(nil, []byte("key"), &Record{Value: []byte("value")}))
	f.Add(Append(nil, []byte("key"), &Record{Expires: 5, Type: Hash, History: []byte("past")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r Record
		key, size := Parse(data, &r)
		if size == 0 {
			return
		}
		for short := range size {
			if _, n := Parse(data[:short:short], new(Record)); n != 0 {
				t.Fatalf("%d of its %d bytes pass for a record", short, size)
			}
		}
		if _, n := Parse(Append(nil, key, &r), new(Record)); n == 0 || n > size {
			t.Fatalf("it takes %d bytes, and then %d", size, n)
		}
	})
}
