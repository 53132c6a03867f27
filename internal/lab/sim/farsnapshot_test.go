package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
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
					changes := []gateway.Change{{Key: fmt.Append(nil, prefix, "other", i), Value: key}, {Key: key, Value: key}}
					w.regions[r][0].submit(&gateway.Op{Kind: gateway.Atomic, Changes: changes, Done: func(*gateway.Op) {}})
				})
			}
		}
		w.runFor(w.between(300*ms, 400*ms))
		read := w.await(w.regions[0][1], &gateway.Op{Kind: gateway.Get, Keys: slices.Clone(hot)})
		if read.Err != nil || !read.Results[0].Found {
			w.failf("the snapshot gave %v and %+v", read.Err, read.Results)
		}
		w.runFor(2 * second)
	})
}

// Each of the scope's regions gives its readers times that the other lacks.
func TestAPartedScopeServesAnOutsidersReads(t *testing.T) {
	between := func(p *plan) {
		twoShards(p)
		p.wan = [maxRegions][maxRegions]stamp.Time{{0, 30 * ms, 31 * ms}, {30 * ms, 0, 70 * ms}, {31 * ms, 70 * ms, 0}}
	}
	direct(t, Chaos, []int{3, 6, 6}, between, func(w *world) {
		w.runFor(second)
		for key := range 2 {
			w.propose(key, 1<<1|1<<2)
			w.awaitScopes()
		}
		w.runFor(second)
		defer w.cutBetween(w.regions[1], w.regions[2])()
		w.set(w.regions[1][0], 0, newSession())
		w.set(w.regions[2][0], 1, newSession())
		w.runFor(3 * second)
		status := w.machines[0].node.Status()
		if held := status.Cut[1] - status.Floor[1]; held < 2*second {
			w.failf("the status has the floor held back by only %v", held.Duration())
		}
		for range 8 {
			s := newSession()
			for _, keys := range [][]int{{0, 1}, {0}, {1}, {0, 1}} {
				read := w.ask(&call{m: pick(w.dice, w.regions[0]...), keys: keys, session: s})
				w.expect(nil, read)
				s = read.session
			}
		}
	})
}
