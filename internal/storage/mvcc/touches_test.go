package mvcc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestTouchesJoinInAnyOrderAndKeepEveryRival(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var all touches
		for i := range stamp.Time(rng.IntN(3 * maxTouches)) {
			all = append(all, touch{stamp.Log(rng.IntN(stamp.MaxLogs)), i + 1, stamp.Time(1+rng.IntN(99)) * stamp.Second, i, i, rng.Uint64N(3)})
		}
		want := touches(nil).union(all)
		var got touches
		for _, i := range slices.Concat(rng.Perm(len(all)), rng.Perm(len(all))) {
			r := Record{Flags: Dead}
			r.History = (&history{touches: got.union(all[i : i+1])}).appendTo(nil, &r)
			got = historyOf(&r).touches
		}
		fill := history{ends: 5 * stamp.Second, miss: Miss{Floor: stamp.Time(rng.IntN(3 * maxTouches))}}
		if !slices.Equal(got, want) || len(got) > maxTouches+stamp.MaxLogs || fill.outlives(all) && !fill.outlives(got) {
			t.Fatalf("%v joined to %v, not %v", all, got, want)
		}
	}
}
