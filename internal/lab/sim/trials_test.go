package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// keyIn returns a key of a shard, which the oracle knows nothing of.
func (w *world) keyIn(shard keyspace.Shard, prefix string) []byte {
	for {
		if key := fmt.Append(nil, prefix, w.Uint64()); keyspace.ShardOf(key, w.shards) == shard {
			return key
		}
	}
}

// One of two replica sets is full, and each write's first key is on the other.
func TestRefusedAtomicWritesLeaveFewMarks(t *testing.T) {
	direct(t, Chaos, []int{6}, func(p *plan) { p.shards, p.memory = 2, 1<<20 }, func(w *world) {
		w.runFor(second)
		m, value := w.machine(w.groups(0)[0][0].Holder.Node), make([]byte, 2000)
		var fillers [][]byte
		for full := 0; full < 3; w.runFor(5 * ms) {
			for i := range value {
				value[i] = byte(w.Uint64())
			}
			fillers = append(fillers, w.keyIn(1, "page"))
			if errors.Is(w.await(m, &gateway.Op{Kind: gateway.Set, Keys: fillers[len(fillers)-1:], Value: value}).Err, gateway.ErrOOM) {
				full++
				w.runFor(200 * ms)
			}
		}
		for i := range 200 {
			op := &gateway.Op{Kind: gateway.Atomic, Plain: i%2 == 0, Changes: []gateway.Change{{Key: w.keyIn(0, "a"), Value: value}, {Key: w.keyIn(1, "z"), Value: value}}}
			if !op.Plain {
				op.ID = stamp.Version{Time: w.now + w.offset, Rand: w.Uint64()}
			}
			if err := w.await(m, op).Err; !errors.Is(err, gateway.ErrOOM) {
				w.failf("write %d gave %v", i, err)
			}
		}
		w.runFor(second)
		if _, marked := m.node.OpenWrites(); marked > 1 {
			w.failf("%d keys are left with marks", marked)
		}
		for _, key := range fillers {
			w.await(m, &gateway.Op{Kind: gateway.Del, Keys: [][]byte{key}})
		}
		w.runFor(second)
	})
}
