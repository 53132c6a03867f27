package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The scope is as far away as any may be, and both its key and the one here are often marked.
func TestAFarSnapshotUnderAtomicWritesEndsOverTheLongestLink(t *testing.T) {
	const way = 150 * ms
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.shards, p.wan[0][1], p.wan[1][0] = 8, way, way }, func(w *world) {
		w.runFor(2 * second)
		w.propose(0, 1<<1)
		w.awaitScopes()
		var hot [][]byte
		for r, prefix := range []string{"load:", w.keys[0].prefix()} {
			key := []byte(prefix + "z")
			hot = append(hot, key)
			for i := range stamp.Time(1000) {
				w.after(i*2*ms, func() {
					changes := []node.Change{{Key: fmt.Append(nil, prefix, "other", i), Value: key}, {Key: key, Value: key}}
					w.regions[r][0].submit(&node.Op{Kind: node.Atomic, Changes: changes, Done: func(*node.Op) {}})
				})
			}
		}
		w.runFor(w.between(300*ms, 400*ms))
		read := w.await(w.regions[0][1], &node.Op{Kind: node.Get, Keys: slices.Clone(hot)})
		if read.Err != nil || !read.Results[0].Found {
			w.failf("the snapshot gave %v and %+v", read.Err, read.Results)
		}
		w.runFor(2 * second)
	})
}
