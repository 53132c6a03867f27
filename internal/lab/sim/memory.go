package sim

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const (
	// memoryLimit is out of any run's reach. Runs that squeeze have tightMemory, which
	// thirty fillers take up.
	memoryLimit, tightMemory = 1 << 30, 512 << 10
	fillerBytes              = 16 << 10
	fillerGap                = 4 * ms
	// freedWithin is how soon deleted values must give their memory back.
	freedWithin = 3 * second
)

// fillers are the keys that take up memory. The oracle knows nothing of them.
type fillers struct {
	fillerKeys [][]byte
	filling    bool
	// sealAwaitsRoom says that they kept some writes from settling after a region's seal.
	sealAwaitsRoom bool
}

// squeeze has m write large values for a while, so that nodes spill, evict or refuse
// writes by their own accounts. The values go again, some by expiry, unless the
// node fails first.
func (w *world) squeeze(m *machine) {
	if m.node == nil || w.filling {
		return
	}
	d := w.between(w.length/2, w.length)
	w.strike("flood of large values", m, d.Duration())
	w.squeezed, w.history.Evicting, w.filling = true, w.evict, true
	first, ttl := len(w.fillerKeys), pick(w.dice, 0, 0, d)
	w.addFillers(m, ttl, new(gateway.Op))
	w.undoAfter(d, func() {
		w.filling = false
		for _, key := range w.fillerKeys[first:] {
			m.submit(&gateway.Op{Kind: gateway.Del, Keys: [][]byte{key}, Done: func(*gateway.Op) {}})
		}
	})
}

// preload begins some runs with memory two thirds full. Writes wait for headroom, so a
// flood alone seldom lasts long enough to fill it.
func (w *world) preload() {
	if !w.squeezes || w.lateRegion || !w.settled() || !w.percent(30) {
		return
	}
	m := w.machines[0]
	w.squeezed, w.history.Evicting, w.filling = true, w.evict, true
	w.addFillers(m, 0, new(gateway.Op))
	w.runUntil(w.now+second, func() bool { return len(w.fillerKeys)*fillerBytes > tightMemory*2/3 })
	w.filling = false
}

// addFillers writes one after another, as a client would. Last is the one before,
// which has no Done once it is answered.
func (w *world) addFillers(m *machine, ttl stamp.Time, last *gateway.Op) {
	if !w.filling {
		return
	}
	if last.Done == nil && m.running() {
		key := fmt.Appendf(nil, "filler:%d", len(w.fillerKeys))
		w.fillerKeys = append(w.fillerKeys, key)
		last = &gateway.Op{Kind: gateway.Set, Keys: [][]byte{key}, Value: make([]byte, fillerBytes), TTL: ttl, Done: func(op *gateway.Op) { op.Done = nil }}
		m.submit(last)
	}
	w.after(fillerGap, func() { w.addFillers(m, ttl, last) })
}

// submit gives a running node an operation that the oracle does not judge.
func (m *machine) submit(op *gateway.Op) {
	if m.running() {
		m.enter()
		m.node.Submit(op)
		m.leave()
	}
}

// tendMemory packs the arena and begins a checkpoint that is wanted, as a host does between ticks.
// It fails the run if settled values have gone past the limit by more than the last one, and what tombstones take.
func (m *machine) tendMemory() {
	m.arenas.Groom(fillerBytes * 16)
	if m.node.CheckpointWanted() && !m.disk.checkpointing {
		m.w.after(0, m.checkpoint)
	}
	if w := m.w; w.squeezes && m.arenas.LiveBytes() > w.memory*9/8 {
		w.failf("out of memory: %v stores %d bytes, with a limit of %d", m, m.arenas.LiveBytes(), w.memory)
	}
}

// removeFillers deletes them all from a sound cluster, and checks that every node gets
// its memory back.
func (w *world) removeFillers() {
	roomy := func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool {
			status := m.node.Status()
			return status.Full || status.SpilledBytes > 0 || m.arenas.Bytes() > w.memory/4
		})
	}
	// Their versions may lead the clocks.
	w.runFor(max(min(w.highest-w.now-w.offset, second), 0))
	m := pick(w.dice, w.machines...)
	for _, key := range w.fillerKeys {
		m.submit(&gateway.Op{Kind: gateway.Del, Plain: true, Keys: [][]byte{key}, Done: func(op *gateway.Op) {
			if op.Err != nil {
				w.failf("refused: deleting %s at %v: %v", key, m, op.Err)
			}
		}})
		w.runFor(100)
	}
	if !w.runUntil(w.now+freedWithin, roomy) {
		w.failf("memory pinned: not every node has room %v after the fillers were deleted", freedWithin.Duration())
	}
	if w.sealAwaitsRoom {
		w.expectSealed(w.machines, (*machine).awaitsSeal)
	}
	// Other regions hear that there is room again with the next Progress.
	w.runFor(convergeWithin / 2)
}

// reviewOOM checks that OOM meant that nothing was written.
func (w *world) reviewOOM() {
	for _, wr := range w.writes {
		if wr.read && wr.open == 0 {
			w.failf("written after all: w%d was read, though it got only OOM", wr.number)
		}
	}
}
