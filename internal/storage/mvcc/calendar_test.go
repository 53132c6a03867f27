package mvcc

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// A tombstone that was visited twice would be counted out twice, and leave DBSIZE too high.
func TestAPassVisitsNoKeyTwiceWhileItsTableChangesSize(t *testing.T) {
	const keys = 64 * maxBucketKeys
	r := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		var c calendar
		for range keys {
			c.note(r.Uint64(), 1, keys)
		}
		var visited uint64
		var room [sweepTogether]table.Stretch
		for buckets := c.next(2, &room); buckets != nil; buckets = c.next(2, &room) {
			for _, bucket := range buckets {
				if bucket.From != visited {
					t.Fatalf("the pass went from cursor %d to %d", visited, bucket.From)
				}
				visited = bucket.End
				c.note(r.Uint64(), 1, keys>>r.IntN(8))
			}
		}
	}
}

// Records are noted during passes, and the table changes its size.
func TestACalendarLosesNoRecord(t *testing.T) {
	for seed := range uint64(10) {
		var c calendar
		var room [sweepTogether]table.Stretch
		r, due := rand.New(rand.NewPCG(seed, 0)), map[uint64]stamp.Time{}
		note := func(hash uint64, at stamp.Time) {
			due[hash] = at
			c.note(hash, at, 4096>>(r.IntN(50)/48*r.IntN(6)))
		}
		for now := stamp.Time(1); now < 80; now++ {
			for more := true; more; {
				for range r.IntN(8) {
					note(r.Uint64(), now+stamp.Time(r.IntN(30)))
				}
				if !c.anyBefore(now) {
					break
				}
				buckets := c.next(now, &room)
				for _, hash := range slices.Sorted(maps.Keys(due)) {
					if slices.ContainsFunc(buckets, func(b table.Stretch) bool { return b.Has(table.CursorOf(hash)) }) {
						if at := due[hash]; at >= now {
							note(hash, at)
						} else {
							delete(due, hash)
						}
					}
				}
				more = buckets != nil
			}
			for hash, at := range due {
				if at < now || !c.anyBefore(at+1) {
					t.Fatalf("seed %d: after the pass at %d, %x is due at %d", seed, now, hash, at)
				}
			}
		}
	}
}
