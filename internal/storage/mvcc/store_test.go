package mvcc

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// The model keeps every entry, and searches them all.
func TestFindAgreesWithASearchOfEveryEntry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	near := func(at stamp.Time, span int) stamp.Time { return max(at-stamp.Time(random.IntN(span)), 1) }
	key := func() []byte { return fmt.Append(nil, random.IntN(1+random.IntN(2000))) }
	s, model := New(slab.NewOnHeap()), map[string][]*Entry{}
	for now := stamp.Time(1); now < 30000; now++ {
		e := &Entry{From: near(now, 300), Origin: stamp.Region(random.IntN(3))}
		e.Safe, e.Version = e.From+stamp.Time(random.IntN(20)), stamp.Version{Time: near(now, 500), Rand: random.Uint64()}
		e.Deps[random.IntN(3)] = near(e.From, 100)
		e.Own(key(), nil)
		s.Add(e)
		model[string(e.Key)] = append(model[string(e.Key)], e)

		var view View
		for r := range 3 {
			if now%5000 == 0 || now%50 == 0 && now%10000 < 5000 { // the index grows and shrinks
				s.Horizon[r] = max(s.Horizon[r], near(now, 200)-100)
			}
			view.At[r] = max(s.Horizon[r], near(now, 600))
		}
		s.Settle(random.IntN(100))
		probe := &Entry{}
		probe.Own(key(), nil)
		var want stamp.Version
		for _, e := range model[string(probe.Key)] {
			if e.From <= view.At[e.Origin] && view.At.Covers(&e.Deps) && want.Less(e.Version) {
				want = e.Version
			}
		}
		if got, _ := s.Find(probe.Hash, probe.Key, &view); got.Version != want {
			t.Fatalf("at %d, key %s has version %v, want %v", now, probe.Key, got.Version, want)
		}
	}
	s.Horizon = Everything.At
	s.Settle(math.MaxInt)
	if keys, unsettled, bytes := s.Sizes(); keys != len(model) || unsettled != 0 || bytes != 0 || s.chains.used != 0 {
		t.Errorf("%d keys of %d, with %d entries of %d bytes in %d chains left", keys, len(model), unsettled, bytes, s.chains.used)
	}
}
