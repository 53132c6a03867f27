package mvcc

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

type alikeKeys struct {
	*Store
	now stamp.Time
}

var victimHash = keyspace.Hash([]byte("fare"))

func alikeKey(i int) []byte { return keyspacetest.KeyUnder(fmt.Sprintf("%08d", i), victimHash) }

func (s *alikeKeys) write(key []byte) {
	s.now++
	e := &Entry{From: s.now, Safe: s.now, Record: Record{Version: stamp.Version{Time: s.now}}}
	e.Own(key, nil)
	s.Add(e)
}

func TestUnsettledCraftedKeysShutOutNoOther(t *testing.T) {
	s, victim := alikeKeys{Store: New(slab.NewOnHeap())}, []byte("fare")
	for i := range 20_000 {
		s.write(alikeKey(i))
	}
	s.write(victim)
	for _, key := range [][]byte{victim, alikeKey(0), alikeKey(777), alikeKey(-1)} {
		if lists := s.chains.of(victimHash, key).lists(); len(lists) != 1 || len(lists[0].links) != 1 {
			t.Fatalf("a lookup of %q walks other keys' entries", key)
		}
	}
	if found, _ := s.Find(victimHash, victim, &Everything); found.Version.Time != s.now {
		t.Errorf("the victim has the version %v", found.Version)
	}
}

func TestKeysWithOneHashKeepTheirVersionsAsTheySettle(t *testing.T) {
	const keys = 6
	s, rng := alikeKeys{Store: New(slab.NewOnHeap())}, rand.New(rand.NewPCG(5, 7))
	var latest [keys]stamp.Time
	for step := range 20_000 {
		written := rng.IntN(keys)
		s.write(alikeKey(written))
		latest[written] = s.now
		if rng.IntN(4) == 0 {
			s.Horizon.Raise(0, s.now-stamp.Time(rng.IntN(12)))
			s.Settle(math.MaxInt)
		}
		for i, want := range latest {
			if found, _ := s.Find(victimHash, alikeKey(i), &Everything); found.Version.Time != want {
				t.Fatalf("at step %d, key %d has the version %d; want %d", step, i, found.Version.Time, want)
			}
		}
	}
	s.Horizon = Everything.At
	if s.Settle(math.MaxInt); s.chains.used != 0 || s.chains.alike != nil {
		t.Error("a chain has outlasted its entries")
	}
}
