package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// setMany has m write keys of some length with one TTL, so many in each millisecond, until one is
// refused. It returns how many were sent, and that error.
func (w *world) setMany(m *machine, keys, keyBytes int, ttl stamp.Time, together int) (sent int, err error) {
	done := func(op *gateway.Op) { err = errors.Join(err, op.Err) }
	for ; sent < keys && err == nil; sent++ {
		key := fmt.Appendf(nil, "%0*d", keyBytes, sent)
		m.submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{key}, TTL: ttl, Done: done})
		if sent%together == 0 {
			w.runFor(ms)
		}
	}
	return sent, err
}

func TestWritesAreRefusedOnceTombstonesFillTheirPartOfTheDisk(t *testing.T) {
	const limit, bound = 16 << 20, 3*16<<20 + 200<<20
	t.Parallel()
	err := playStory(0, Chaos, []int{3}, func(p *plan) { slowHeartbeat(p); p.memory = limit }, func(w *world) {
		m := w.machines[0]
		sent, err := w.setMany(m, bound/4/keyspace.MaxKeyBytes, keyspace.MaxKeyBytes, ms, 1)
		if !errors.Is(err, gateway.ErrOOM) || sent*keyspace.MaxKeyBytes < bound/8 {
			w.failf("%d short-lived keys gave %v", sent, err)
		}
		w.runFor(64 * second)
		if op := w.do(m, "fare", gateway.Op{Kind: gateway.Set}); op.Err != nil {
			w.failf("a minute later, a write gave %v", op.Err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestANodeThatCompactsPacesWritersInEveryRegion(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		compacting, far := w.regions[0][1].node, w.regions[1][0]
		compacting.PaceWriters(compacting.WrittenBytes() + 1000)
		if op := w.do(far, "first", gateway.Op{Kind: gateway.Set, Value: make([]byte, 1000)}); op.Err != nil {
			w.failf("a write within the mark gave %v", op.Err)
		}
		w.runFor(300 * ms)
		if op := w.do(far, "second", gateway.Op{Kind: gateway.Set}); !errors.Is(op.Err, gateway.ErrBusy) {
			w.failf("a write beyond the mark gave %v", op.Err)
		}
		compacting.PaceWriters(0)
		w.runFor(300 * ms)
		if op := w.do(far, "third", gateway.Op{Kind: gateway.Set}); op.Err != nil {
			w.failf("a write after the compaction gave %v", op.Err)
		}
	})
}

// Simulated work takes no time, so this counts only the steps.
func TestAnIdleNodeFreesExpiredValuesBetweenItsTicks(t *testing.T) {
	const keys = 20_000
	t.Parallel()
	err := playStory(0, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		_, _ = w.setMany(m, keys, 8, second, keys/5)
		var most uint64
		for end := w.now + 2*second; w.now < end; {
			before := m.node.Status().Expirations
			w.runFor(w.tuning.Heartbeat)
			most = max(most, m.node.Status().Expirations-before)
		}
		if most < keys/5 {
			w.failf("at most %d of %d values were freed between two ticks", most, keys)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
