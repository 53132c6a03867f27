package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Writes are at every step as a node loses its peers, so that it alone has some commit records.
func TestAnAtomicWriteThatCommitsAfterThePurgeIsAValueToEveryRead(t *testing.T) {
	var late atomic.Bool
	t.Cleanup(func() {
		if !late.Load() {
			t.Error("no write committed after its key was filled")
		}
	})
	direct(t, Chaos, []int{6}, func(p *plan) { p.shards, p.tuning.Grace = 2, second }, func(w *world) {
		deciders := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.holds(0) })
		entry, reader := deciders[0], w.machine(w.groups(0)[1][0].Holder.Node)
		w.must(entry, string(w.keyIn(1, "opens a link:")), gateway.Op{Kind: gateway.Get})
		w.runFor(second)
		var keys []string
		for i := range uint64(40) {
			changes := []gateway.Change{{Key: w.keyIn(0, fmt.Sprint("a", i, ":"))}, {Key: w.keyIn(1, fmt.Sprint("b", i, ":")), Value: []byte("480")}}
			keys = append(keys, string(changes[1].Key))
			entry.submit(&gateway.Op{Kind: gateway.Atomic, Changes: changes, ID: stamp.Version{Time: entry.clock(), Rand: i + 1}, Done: func(*gateway.Op) {}})
			w.runFor(ms / 10)
		}
		mend := w.cutBetween(deciders[:1], deciders[1:])
		w.runFor(500 * ms)
		var fills []*gateway.Op
		for _, key := range keys {
			if read := w.do(reader, key, gateway.Op{Kind: gateway.Get}); read.Err == nil && !read.Results[0].Found {
				fills = append(fills, w.loadRow(reader, key, "399"))
			}
		}
		w.runFor(8 * second)
		mend()
		w.runFor(5 * second)
		committed := false
		for _, fill := range fills {
			read := func(through bool) string {
				return string(w.must(reader, string(fill.Keys[0]), gateway.Op{Kind: gateway.Get, ReadsThrough: through, Token: fill.Token}).Results[0].Value)
			}
			value := read(false)
			if got := read(true); got != value {
				w.failf("a read gave %q, and a read-through %q", value, got)
			}
			committed = committed || value == "480"
		}
		if committed {
			late.Store(true)
		}
	})
}
