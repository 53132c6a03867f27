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
			if MarkReleasedHint(&shown, false); arrived && (string(shown.Value) != "480" || IsHint(&shown) != (revision != 0)) {
				t.Fatalf("in story %d, a write of revision %d has become %+v", seed, revision, shown)
			}
		}
	}
}

// Release 6069996 stored each of these as it is here, in its journal or merged in a checkpoint.
func TestASetThatAnEarlierReleaseStoredWithARevisionIsAHint(t *testing.T) {
	write := func(at stamp.Time, flags, revision uint8) *Entry {
		r := Record{Version: stamp.Version{Time: longAgo + at}, Flags: flags, Value: []byte("480")}
		if revision != 0 {
			r.History = []byte{itemRevision, revision}
		}
		return stamped(0, longAgo+at, r)
	}
	lostFill := stamped(1, longAgo+5, NewFill(Miss{Version: stamp.Version{Time: 2}}, longAgo, []byte("455"), 0, 0))
	lostRow := stamped(1, longAgo+5, NewFill(Miss{Version: stamp.Version{Time: 2}}, longAgo, []byte("455"), 0, 8))
	for name, c := range map[string]struct {
		entries []*Entry
		// hint is the verdict on the last release's checkpoint, and proved that on any other.
		hint, proved bool
	}{
		"alone":                {[]*Entry{write(1, 0, 8)}, true, true},
		"late":                 {[]*Entry{write(1, Dead, 9), write(2, 0, 8)}, true, true},
		"after a set":          {[]*Entry{write(1, 0, 0), write(2, 0, 8)}, true, true},
		"beside a load":        {[]*Entry{write(1, 0, 8), lostFill}, true, false},
		"a set":                {[]*Entry{write(1, 0, 0)}, false, false},
		"a set beside a load":  {[]*Entry{write(1, 0, 0), lostRow}, false, false},
		"a set after a SetRow": {[]*Entry{write(1, 0, 8), write(2, 0, 0)}, false, false},
	} {
		s := New(slab.NewOnHeap())
		s.Horizon = Everything.At
		for _, e := range c.entries {
			journalled := e.Record
			if MarkReleasedHint(&journalled, false); IsHint(&journalled) != (e.Flags == 0 && len(e.History) > 0) {
				t.Errorf("%s: the entry %+v has become %+v", name, e.Record, journalled)
			}
			s.Add(e)
		}
		s.Settle(math.MaxInt)
		for surely, want := range map[bool]bool{true: c.hint, false: c.proved} {
			shown, _ := s.Find(keyspace.Hash(fare), fare, &Everything)
			if MarkReleasedHint(&shown, surely); string(shown.Value) != "480" || IsHint(&shown) != want {
				t.Errorf("%s, surely of that release: %v; the record has become %+v", name, surely, shown)
			}
		}
	}
}
