package mvcc

import (
	"math/rand/v2"
	"testing"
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
		for from, end, ok := c.next(2); ok; from, end, ok = c.next(2) {
			if from != visited {
				t.Fatalf("the pass went from cursor %d to %d", visited, from)
			}
			visited = end
			c.note(r.Uint64(), 1, keys>>r.IntN(8))
		}
	}
}
