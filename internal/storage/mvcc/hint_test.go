package mvcc

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Lower writes, fills, marks, copies and extensions come in any order, and settle or are purged at any moment.
func TestOnlyItsOwnRevisionMakesAHintOfAWrite(t *testing.T) {
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 0))
		some := func(record Record) *Entry {
			return stamped(stamp.Log(r.IntN(6)), longAgo+stamp.Time(r.IntN(16)), record)
		}
		write, revision := Record{Version: stamp.Version{Time: longAgo + 8}, Value: []byte("480")}, Revision(r.IntN(3))
		SetRevision(&write, revision)
		first := some(write)
		entries := []*Entry{first}
		for i := range r.IntN(3 * maxRevisions) {
			other := Revision(r.IntN(2) * (100 - i))
			lower := Record{Version: stamp.Version{Time: longAgo, Rand: r.Uint64()}, Flags: Dead * uint8(r.IntN(2))}
			SetRevision(&lower, other)
			fill := NewFill(Miss{Version: stamp.Version{Time: 1}}, longAgo, []byte([]string{"480", "399"}[r.IntN(2)]), 0, other)
			extension := Retimed(new(first.Original()), stamp.Version{Time: longAgo + 9, Rand: r.Uint64()}, 0)
			entries = append(entries, some([]Record{lower, fill, write, Mark{Version: write.Version}.Record(), extension}[r.IntN(5)]))
		}
		s, arrived := New(slab.NewOnHeap()), false
		s.Horizon = Everything.At
		for _, i := range r.Perm(len(entries)) {
			s.Add(entries[i])
			if arrived = arrived || i == 0; r.IntN(2) == 0 {
				s.Settle(math.MaxInt)
			}
			if r.IntN(20) == 0 {
				s.joiner.forgotten = 2 * longAgo
			}
			shown, _ := s.Find(keyspace.Hash(fare), fare, &Everything)
			if arrived && (string(shown.Value) != "480" || IsHint(&shown) != (revision != 0)) {
				t.Fatalf("in story %d, a write of revision %d has become %+v", seed, revision, shown)
			}
		}
	}
}

func TestAWriteThatAnEarlierReleaseJournalledIsAValue(t *testing.T) {
	s := New(slab.NewOnHeap())
	s.Horizon = Everything.At
	s.Add(stamped(0, longAgo, Record{Version: stamp.Version{Time: longAgo}, Value: []byte("480"), History: []byte{itemRevision, 8}}))
	for range 2 {
		if shown, _ := s.Find(keyspace.Hash(fare), fare, &Everything); string(shown.Value) != "480" || IsHint(&shown) {
			t.Errorf("the write has become %+v", shown)
		}
		s.Settle(math.MaxInt)
	}
}
