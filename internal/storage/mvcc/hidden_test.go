package mvcc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Times are so few that every view in a range can be tried.
const fewRegions, fewTimes = 3, 8

// hiddenCase is one key's entries, and a view of them that holds up to until.
type hiddenCase struct {
	store         *Store
	key           Entry
	entries       []*Entry
	view          View
	shown         stamp.Version
	before, until stamp.Vector
}

func newHiddenCase(arena *slab.Arena, seed uint64) *hiddenCase {
	random := rand.New(rand.NewPCG(seed, 0))
	from := func(least stamp.Time) stamp.Time { return least + stamp.Time(random.Int64N(int64(fewTimes+1-least))) }
	c := &hiddenCase{store: New(arena)}
	c.key.Own([]byte("key"), nil)
	for range random.IntN(9) {
		e := &Entry{From: from(1), Origin: stamp.Region(random.IntN(fewRegions))}
		e.Safe, e.Version = from(e.From), stamp.Version{Time: from(1), Rand: random.Uint64()}
		for range random.IntN(3) {
			e.Deps[random.IntN(fewRegions)] = from(0)
		}
		e.Own(c.key.Key, nil)
		c.store.Add(e)
		c.entries = append(c.entries, e)
	}
	for r := range fewRegions {
		c.view.At[r] = from(0)
		c.store.Horizon[r] = min(c.view.At[r], from(0))
		c.before[r] = max(from(c.view.At[r]), from(0))
	}
	c.store.Settle(random.IntN(2) * len(c.entries))
	c.shown, c.until = c.find(c.view.At), c.before
	c.store.KeepHidden(c.key.Hash, c.key.Key, &Record{Version: c.shown}, &c.view, &c.until)
	return c
}

func (c *hiddenCase) find(at stamp.Vector) stamp.Version {
	record, _ := c.store.Find(c.key.Hash, c.key.Key, &View{At: at})
	return record.Version
}

func eachHiddenCase(t *testing.T, check func(*hiddenCase) (complaint string)) {
	arena := slab.NewOnHeap()
	for seed := range uint64(20_000) {
		c := newHiddenCase(arena, seed)
		if complaint := check(c); complaint != "" {
			for _, e := range c.entries {
				t.Logf("version %v from %d in region %d depends on %v", e.Version, e.From, e.Origin, e.Deps)
			}
			t.Fatalf("seed %d: view %v shows %v, and until went from %v to %v: %s", seed, c.view.At, c.shown, c.before, c.until, complaint)
		}
		c.store.Clear()
	}
}

func TestEveryViewUpToUntilFindsTheSameVersion(t *testing.T) {
	eachHiddenCase(t, func(c *hiddenCase) string {
		if !c.until.Covers(&c.view.At) || !c.before.Covers(&c.until) {
			return "it is out of bounds"
		}
		var at stamp.Vector
		for at[0] = c.view.At[0]; at[0] <= c.until[0]; at[0]++ {
			for at[1] = c.view.At[1]; at[1] <= c.until[1]; at[1]++ {
				for at[2] = c.view.At[2]; at[2] <= c.until[2]; at[2]++ {
					if c.find(at) != c.shown {
						return "a view between them shows another"
					}
				}
			}
		}
		return ""
	})
}

// Until need not be the highest possible: while a higher version is hidden, it
// stops at each origin's next entry without a look at that.
func TestUntilFallsOnlyToJustBelowAHiddenEntry(t *testing.T) {
	eachHiddenCase(t, func(c *hiddenCase) string {
		if c.find(Everything.At) == c.shown && c.until != c.before {
			return "no higher version is hidden"
		}
		for r, until := range c.until {
			inTheWay := func(e *Entry) bool {
				if e.From > c.view.At[e.Origin] {
					return int(e.Origin) == r && e.From == until+1
				}
				return c.shown.Less(e.Version) && e.Deps[r] == until+1
			}
			if until < c.before[r] && !slices.ContainsFunc(c.entries, inTheWay) {
				return "no entry is in the way"
			}
		}
		return ""
	})
}
