package sim

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stories in which more has been acknowledged than fits. Each tick checks the limit.

func tight(p *plan) { p.memory, p.squeezes, p.tuning.TombstoneBytes = tightMemory, true, 0 }

func fillerValue(key []byte) []byte { return bytes.Repeat(key, fillerBytes/len(key)) }

// offerFillers has m write so many, a gap apart, and notes those that it acknowledges.
func (w *world) offerFillers(m *machine, n int, gap stamp.Time) {
	w.squeezed = true
	for i := range n {
		key := fmt.Appendf(nil, "%v:%d", m, i)
		m.submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{key}, Value: fillerValue(key), Done: func(op *gateway.Op) {
			if op.Err == nil {
				w.fillerKeys = append(w.fillerKeys, key)
			}
		}})
		w.runFor(gap)
	}
	w.runFor(second)
}

// onFiller makes a plain call that must succeed.
func (w *world) onFiller(m *machine, op *gateway.Op, key []byte) *gateway.Op {
	done := false
	op.Plain, op.Keys, op.Done = true, [][]byte{key}, func(*gateway.Op) { done = true }
	m.submit(op)
	if !w.runUntil(w.now+second, func() bool { return done }) || op.Err != nil {
		w.failf("refused: %s at %v: %v", key, m, op.Err)
	}
	return op
}

func (w *world) expectSpilling(m *machine) {
	if live, spilled := m.arenas.LiveBytes(), m.node.Status().SpilledBytes; live > tightMemory*95/100 || spilled == 0 {
		w.failf("%v stores %d bytes, and has spilled %d", m, live, spilled)
	}
}

func (w *world) expectFillers(m *machine) {
	for _, key := range w.fillerKeys {
		if got := w.onFiller(m, &gateway.Op{Kind: gateway.Get}, key).Results[0]; !bytes.Equal(got.Value, fillerValue(key)) {
			w.failf("%v lacks %s", m, key)
		}
	}
}

// Something else takes their room before they settle. They must also outlast a checkpoint
// and a copy.
func TestOwnWritesThatFindNoRoomKeepTheLimit(t *testing.T) {
	direct(t, Chaos, []int{3}, tight, func(w *world) {
		w.runFor(second)
		const ballast = tightMemory * 7 / 8
		for _, m := range w.machines {
			arena := m.arenas[0]
			w.after(10*ms, func() { arena.Charge(ballast) })
			defer arena.Charge(-ballast)
		}
		w.offerFillers(w.machines[0], 60, 0)
		w.expectSpilling(w.machines[1])
		w.machines[1].checkpoint()
		w.runFor(second)
		w.crashFor(w.machines[1], ms)
		w.runFor(second)
		restore(w.machines[2:])
		w.machines[2].start()
		w.awaitReady()
		for _, m := range w.machines {
			w.expectFillers(m)
		}
	})
}

func TestUsingSpilledValuesKeepsTheLimit(t *testing.T) {
	for name, use := range map[string]gateway.Op{"a read": {Kind: gateway.Get}, "a change of TTL": {Kind: gateway.Expire, TTL: hour}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, tight, func(w *world) {
				m, mend := w.machines[0], w.isolateRegion(1)
				for _, region := range w.regions {
					w.offerFillers(region[0], 24, 40*ms)
				}
				mend()
				w.onFiller(m, &gateway.Op{Kind: gateway.Del}, []byte("a tombstone that moves to disk"))
				w.runFor(2 * second)
				for _, key := range w.fillerKeys {
					w.onFiller(m, new(use), key)
					w.runFor(50 * ms)
				}
				w.expectSpilling(m)
				w.expectFillers(m)
			})
		})
	}
}

// The source keeps its logs past their cap only until its peer gets on without it.
func TestAPeerThatHasCopiedPinsNoLogs(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.LogBytes = 1 }, func(w *world) {
		w.load(w.machines[0], 10, ms)
		w.load(w.machines[3], 10, ms)
		w.runFor(second)
		restore(w.machines[2:3])
		w.machines[2].start()
		w.awaitReady()
		w.runFor(250 * ms)
		for _, m := range w.machines {
			if kept := m.node.Status().LogBytes; kept > 30<<10 {
				w.failf("%v keeps %d bytes of logs", m, kept)
			}
		}
	})
}

// Values that find no room go round on disk, and another queue there has the deletes.
func TestDeletesOnDiskAreNotStarved(t *testing.T) {
	spillsAtOnce := func(p *plan) { tight(p); p.shards, p.tuning.SpillAfter, p.tuning.SpillBytes = 2, 0, 0 }
	direct(t, Chaos, []int{3, 3}, spillsAtOnce, func(w *world) {
		mend := w.isolateRegion(1)
		for _, region := range w.regions {
			w.offerFillers(region[0], 40, 0)
		}
		mend()
		w.runFor(2 * second)
		for _, key := range w.fillerKeys {
			w.onFiller(w.regions[1][0], &gateway.Op{Kind: gateway.Del}, key)
		}
		w.runFor(freedWithin)
		for _, m := range w.machines {
			if status := m.node.Status(); status.Full || status.SpilledBytes > 0 {
				w.failf("%v has no room, and %d bytes on disk", m, status.SpilledBytes)
			}
		}
	})
}

// Its commit record is a value, but frees more than it takes.
func TestAnAtomicDeleteNeedsNoHeadroom(t *testing.T) {
	direct(t, Chaos, []int{3}, tight, func(w *world) {
		m := w.machines[0]
		w.offerFillers(m, 2, ms)
		m.arenas[0].Charge(tightMemory)
		defer m.arenas[0].Charge(-tightMemory)
		w.runFor(100 * ms)
		var outcome *gateway.Op
		op := &gateway.Op{Kind: gateway.Atomic, Keys: w.fillerKeys, Done: func(op *gateway.Op) { outcome = op }}
		for _, key := range w.fillerKeys {
			op.Changes = append(op.Changes, gateway.Change{Key: key, Delete: true})
		}
		m.submit(op)
		if w.runFor(100 * ms); outcome == nil || outcome.Err != nil {
			w.failf("the delete waits, or was refused: %+v", op.Err)
		}
	})
}
