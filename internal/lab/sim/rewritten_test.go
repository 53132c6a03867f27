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
		w.expectKeysAfterACrashOfAll(keys, keyBytes)
	})
}

func (m *machine) restartInCheckpointAfter(bytes int) {
	m.enter()
	m.node.ContinueCheckpoint(bytes)
	m.leave()
	if m.stopAsPlanned(); m.kept == nil {
		m.w.failf("%v could not keep its memory", m)
	}
	m.start()
}

// As above, every disk is left with nothing but such a checkpoint.
func TestPlannedRestartsDuringACheckpointAddNothingAndLoseNothing(t *testing.T) {
	const keys, keyBytes = 1000, 500
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		_, _ = w.setMany(w.machines[0], keys, keyBytes, 0, 10)
		w.runFor(second)
		for _, m := range w.machines {
			size := func() int { return len(slices.Concat(m.disk.batches...)) }
			first, before := &m.disk.batches[0][0], size()
			m.checkpoint()
			for range 12 {
				m.restartInCheckpointAfter(keys * keyBytes / 16)
			}
			m.enter()
			m.node.ContinueCheckpoint(2 * keys * keyBytes)
			m.writeJournal()
			m.leave()
			if grown := size() - before; grown > keys*keyBytes*5/4 {
				w.failf("the journal has grown by %d bytes, for keys of %d", grown, keys*keyBytes)
			}
			if w.runFor(30 * second); &m.disk.batches[0][0] == first {
				w.failf("%v still has what came before its checkpoint", m)
			}
		}
		w.expectKeysAfterACrashOfAll(keys, keyBytes)
	})
}

func (w *world) expectKeysAfterACrashOfAll(keys, keyBytes int) {
	stopAll(w.machines)
	startAll(w.machines)
	w.awaitReady()
	for i := range keys {
		if key := fmt.Sprintf("%0*d", keyBytes, i); !w.must(w.machines[0], key, gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Found {
			w.failf("key %d is gone", i)
		}
	}
}
