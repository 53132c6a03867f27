package mvcc

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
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

// A shard of the main job has millions of buckets, and every replica would stop to double them at the same key.
func TestACalendarIsResizedABlockAtATime(t *testing.T) {
	const keys = 1 << 16
	var c calendar
	c.note(1, 1, keys)
	before := len(c.due)
	for notes := 1; len(c.due) == before; notes++ {
		if c.note(1, 1, keys+1); len(c.resized.blocks) > notes || len(c.due) != before && notes < blocksOf(2*before) {
			t.Fatalf("%d notes made %d blocks, and left %d buckets", notes, len(c.resized.blocks), len(c.due))
		}
	}
}

// The first key's bucket would otherwise come to span the table, and its expiry look at an eighth of that in one step.
func TestACalendarFollowsATableOfKeysWithNoTime(t *testing.T) {
	const keys = 20_000
	s := New(slab.NewOnHeap())
	s.Put([]byte("early"), Record{Version: stamp.Version{Time: 1}, Expires: 100})
	for i := range keys {
		if s.Put(fmt.Append(nil, i), Record{Version: stamp.Version{Time: 1}}); i%1000 == 0 {
			s.purge(reclaimBudget, new([]byte))
		}
	}
	var freed uint64
	s.Limits.Expired = stamp.Second
	for steps := 0; freed == 0; steps++ {
		if work := 1 - s.expire(1, new([]byte), &freed); work > 4*sweepTogether*maxBucketKeys || steps > keys {
			t.Fatalf("step %d took %d looks", steps, work)
		}
	}
}
