package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// readsThrough returns the value that a read-through finds, or else nothing.
func (s *shelf) readsThrough(name string) string {
	key := []byte(name)
	hash, store := keyspace.Hash(key), s.stores[0]
	shown, _ := store.Find(hash, key, &Everything)
	if !Live(&shown, s.now) || IsHint(&shown) {
		return ""
	}
	return string(shown.Value)
}

// One store keeps every tombstone in memory, and the other moves them to disk at random.
func TestTombstonesOnDiskHideWhatThoseInMemoryDo(t *testing.T) {
	const ms = stamp.Millisecond
	plain, archived, r := newShelf(1, false), newShelf(1, false), rand.New(rand.NewPCG(3, 0))
	for step := range 30000 {
		key, value := fmt.Sprint("key ", step/2000, r.IntN(200)), fmt.Append(nil, step)
		plain.now, archived.now = plain.now+ms, archived.now+ms
		revision := Revision(r.IntN(2) * (1 + r.IntN(9)))
		record := Record{Version: stamp.Version{Time: plain.now - stamp.Time(r.IntN(2)*r.IntN(500))*ms, Rand: r.Uint64()}}
		switch kind := r.IntN(10); {
		case kind < 3:
			record.Value = value
			SetRevision(&record, revision)
		case kind < 6:
			record.Flags = Dead
			SetRevision(&record, revision)
		case kind == 6:
			record = Mark{Version: record.Version}.Record()
		default:
			miss := plain.stores[0].Missed(keyspace.Hash([]byte(key)), []byte(key), &Everything, 0)
			miss.Version.Time, miss.Through = max(miss.Version.Time, 1), plain.now
			record = NewFill(miss, plain.now, value, plain.now+5*ms, revision)
		}
		plain.write(0, key, record)
		archived.write(0, key, record)
		if got, want := archived.readsThrough(key), plain.readsThrough(key); got != want {
			t.Fatalf("step %d: a read-through of %s finds %q, want %q", step, key, got, want)
		}
		if r.IntN(50) == 0 {
			archived.reclaim(t, Goal{})
		}
	}
	if archived.space.Bytes() == 0 {
		t.Error("no tombstone moved to disk")
	}
}
