package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func (m *machine) crashInCheckpointAfter(bytes int) {
	m.enter()
	m.node.ContinueCheckpoint(bytes)
	m.writeJournal()
	m.leave()
	m.stop(ms)
	m.start()
}

func TestCrashesDuringACheckpointAddNothingToTheDisk(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		_, _ = w.setMany(m, 1000, 500, 0, 10)
		w.runFor(second)
		size := func() int { return len(slices.Concat(m.disk.batches...)) }
		state, before := int(m.node.CheckpointBytes()), size()
		m.checkpoint()
		for range 4 {
			m.crashInCheckpointAfter(state / 2)
		}
		if grown := size() - before; grown > state {
			w.failf("the journal has grown by %d bytes, for a state of %d", grown, state)
		}
	})
}

// Every disk is left with nothing but such a checkpoint, so no peer can make up for what one lacks.
func TestACheckpointThatLeavesOutWhatItHadWrittenLacksNothing(t *testing.T) {
	const keys, keyBytes = 1000, 100
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		_, _ = w.setMany(w.machines[0], keys, keyBytes, 0, 10)
		w.runFor(second)
		for _, m := range w.machines {
			first := &m.disk.batches[0][0]
			m.checkpoint()
			for _, part := range []int{8, 16, 4} {
				m.crashInCheckpointAfter(keys * keyBytes / part)
			}
			if w.runFor(30 * second); &m.disk.batches[0][0] == first {
				w.failf("%v still has what came before its checkpoint", m)
			}
		}
		stopAll(w.machines)
		startAll(w.machines)
		w.awaitReady()
		for i := range keys {
			if key := fmt.Sprintf("%0*d", keyBytes, i); !w.must(w.machines[0], key, gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Found {
				w.failf("key %d is gone", i)
			}
		}
	})
}
