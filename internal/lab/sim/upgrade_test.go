package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// poisonJournal makes m's journal like one of the first release, whose every write had
// a token with a time for a region that does not exist.
func (m *machine) poisonJournal() {
	var reader wire.Reader
	var writer wire.Writer
	for i, batch := range m.disk.batches {
		for len(batch) > 0 {
			shard, frame, rest, err := reader.Next(batch)
			if batch = rest; err != nil {
				m.w.failf("%v", err)
			}
			switch frame := frame.(type) {
			case *wire.ClockOffsets:
				continue
			case *wire.Logged:
				frame.Run.Encoded = nil
				for _, e := range frame.Run.Entries {
					e.Deps[5] = e.From - 1
				}
			}
			writer.Put(shard, frame)
		}
		m.disk.batches[i] = slices.Clone(writer.Take())
	}
}

func TestAStoredWriteThatDependsOnNoRegionBecomesReadable(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		wrote := w.set(w.machines[0], 0, newSession())
		w.runFor(200 * ms)
		stopAll(w.machines)
		for _, m := range w.machines {
			m.poisonJournal()
		}
		startAll(w.machines)
		w.awaitReady()
		w.runFor(second)
		for _, m := range w.machines {
			w.expect(nil, w.get(m, 0, wrote))
		}
	})
}
