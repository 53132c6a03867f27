package mvcc

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestAChangeOfTTLReachesTwinsAndNoSuccessor(t *testing.T) {
	const own, changed = longAgo + 5*stamp.Second, longAgo + 9*stamp.Second
	fill := func(saw stamp.Version, at stamp.Time) Record {
		return NewFill(Miss{Version: saw, Through: at, Floor: longAgo}, at, []byte("399"), own, 0)
	}
	first := fill(stamp.Version{Time: longAgo - 2}, longAgo)
	twin := fill(stamp.Version{Time: longAgo - 1}, longAgo+1)
	for name, c := range map[string]struct {
		other  Record
		isTwin bool
		want   stamp.Time
	}{
		"a twin":                {twin, true, changed},
		"a twin that was freed": {Tombstone(&twin, own), false, changed},
		"a successor":           {fill(first.Version, own), false, own},
	} {
		if got := IsTwin(&c.other, first.Version); got != c.isTwin {
			t.Errorf("%s is a live twin: %v", name, got)
		}
		for seed := range uint64(200) {
			filled := stamped(0, longAgo+2, first)
			change := stamped(0, longAgo+4, Retimed(new(filled.Original()), stamp.Version{Time: longAgo + 3}, changed))
			s, _ := inAnyOrder(rand.New(rand.NewPCG(seed, 0)), slab.NewOnHeap(), []*Entry{filled, change, stamped(3, longAgo+5, c.other)})
			for range 2 {
				if got, _ := s.Find(keyspace.Hash(fare), fare, &Everything); string(got.Value) != "399" || got.Expires != c.want {
					t.Fatalf("seed %d: with %s, the key has %q until %d", seed, name, got.Value, got.Expires)
				}
				s.Settle(math.MaxInt)
			}
		}
	}
}

// A compacted backlog brings such a tombstone as one entry, whose history begins with dots.
func TestAnUnsettledTombstoneThatHasMergedAChangeEndsAHigherValue(t *testing.T) {
	deleted := stamped(0, longAgo, Record{Version: stamp.Version{Time: longAgo}, Flags: Dead})
	set := stamped(1, longAgo+1, Record{Version: stamp.Version{Time: longAgo + 1}, Value: []byte("399")})
	change := stamped(0, longAgo+4, Retimed(Forgotten(longAgo+2), stamp.Version{Time: longAgo + 3}, 0))
	s := New(slab.NewOnHeap())
	s.Horizon = Everything.At
	s.Put(fare, set.Original())
	s.Add(stamped(0, longAgo+4, tombstoneRules{}.Join(deleted.Original(), change.Original())))
	for _, when := range []string{"before", "after"} {
		if got, _ := s.Find(keyspace.Hash(fare), fare, &Everything); got.Flags != Dead {
			t.Errorf("%s settling, the key has %q", when, got.Value)
		}
		s.Settle(math.MaxInt)
	}
}

// This is the one exception to the join's law; see journal/decisions/storage/a-ttl-change-beside-a-fill.md.
func TestATwinStaysAMissOnceNoRecordHasItsRowAndIsThenLoadedAgain(t *testing.T) {
	const own, changed = longAgo + 5*stamp.Second, longAgo + 9*stamp.Second
	join := tombstoneRules{}.Join
	fill := func(log stamp.Log, at stamp.Time, miss Miss) Record {
		return stamped(log, at, NewFill(miss, at, []byte("399"), at+own-longAgo, 0)).Original()
	}
	rival := stamped(3, longAgo, Record{Version: stamp.Version{Time: longAgo - 3}, Flags: Dead}).Original()
	sawRival := Miss{Version: stamp.Version{Time: longAgo - 1}}
	sawRival.Seen.Raise(3, longAgo)
	first, twin := fill(0, longAgo+1, Miss{Version: stamp.Version{Time: longAgo - 2}}), fill(3, longAgo+1, sawRival)
	change := stamped(0, longAgo+3, Retimed(&first, stamp.Version{Time: longAgo + 2}, changed)).Original()
	cancelled, freed := join(change, rival), Tombstone(&twin, own)

	for name, r := range map[string]Record{"the twin": join(cancelled, twin), "the change": join(join(freed, change), rival)} {
		if string(r.Value) != "399" || r.Expires != changed {
			t.Errorf("while %s has the row, the key has %q until %d", name, r.Value, r.Expires)
		}
	}
	miss, hit := join(cancelled, freed), join(cancelled, twin)
	if len(cancelled.Value)+len(freed.Value) > 0 || miss.Flags != Dead|Filled || miss.Version != hit.Version {
		t.Fatalf("%s and %s give %s", outcome(&cancelled), outcome(&freed), outcome(&miss))
	}
	t.Run("expected to fail: replicas agree whether they had freed the twin or not", func(t *testing.T) {
		if outcome(&miss) == outcome(&hit) {
			t.Error("this passes now, so make it an ordinary test")
		}
	})
	sawRival.Version = miss.Version
	again := fill(3, own+1, sawRival)
	for _, r := range []Record{join(miss, again), join(hit, again)} {
		if outcome(&r) != outcome(&again) {
			t.Errorf("after another load the key has %s", outcome(&r))
		}
	}
}
