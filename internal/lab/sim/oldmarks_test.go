package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Two groups are parted as an atomic write is answered, until the purge line has passed its marks.
func TestABulkFillErasesNoKeyOfALateAtomicWrite(t *testing.T) {
	direct(t, Chaos, []int{6}, func(p *plan) { p.shards, p.tuning.Grace = 2, second }, func(w *world) {
		w.runFor(second)
		var sides [2][]*machine
		var changes []gateway.Change
		for shard := range keyspace.Shard(2) {
			sides[shard] = slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.holds(shard) })
			changes = append(changes, gateway.Change{Key: w.keyIn(shard, fmt.Sprint(shard, ":")), Value: []byte("480")})
		}
		entry, late := sides[0][0], string(changes[1].Key) // the lowest key's shard decides
		var mend func()
		write := &gateway.Op{Kind: gateway.Atomic, Changes: changes, ID: stamp.Version{Time: entry.clock(), Rand: 1}}
		write.Done = func(*gateway.Op) { mend = w.cutBetween(sides[0], sides[1]) }
		entry.submit(write)
		w.runFor(5 * second)
		if read := w.do(sides[1][0], late, gateway.Op{Kind: gateway.Get}); write.Err != nil || read.Err == nil {
			w.failf("the write gave %v, and a read that needs its commit record %v", write.Err, read.Err)
		}
		if taken, _ := w.offerRow(sides[1][0], late, "455"); taken {
			w.failf("a key with an unfinished write counts as unused")
		}
		mend()
		for range 3 {
			w.runFor(second)
			for _, m := range w.machines {
				if got := w.must(m, late, gateway.Op{Kind: gateway.Get, Token: write.Token}).Results[0].Value; string(got) != "480" {
					w.failf("%v has %q for the write's second key", m, got)
				}
			}
		}
	})
}
