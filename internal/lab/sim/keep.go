package sim

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// keptMemory is what a planned restart leaves, with the journal as it was then; see wal.Bookmark.
type keptMemory struct {
	note    *node.Kept
	arenas  slab.Arenas
	batches [][]byte
	reboots uint64
}

// planRestart may restart machines together, some time after they are back from a crash of length d.
// So a run has restarts only where it could have crashes, and no fewer of those.
func (w *world) planRestart(d stamp.Time, machines ...*machine) {
	if !w.plansRestarts || w.percent(50) {
		return
	}
	w.after(d+w.faultSpan(), func() {
		down := w.faultSpan()
		for _, m := range machines {
			if m.running() && !w.healed {
				w.strike("planned restart", m)
				m.stopAsPlanned()
				w.restartAfter(m, w.between(0, down))
			}
		}
	})
}

// stopAsPlanned is stop for a running node that keeps its memory.
func (m *machine) stopAsPlanned() {
	m.enter()
	m.writeJournal()
	note, err := m.node.Keep()
	if err == nil {
		m.writeJournal()
		m.kept = &keptMemory{note, m.arenas, slices.Clone(m.disk.batches), m.reboots}
	}
	m.w.logf("%v stops as planned: %v", m, err)
	m.disk.unsynced = 0
	m.stop(ms)
}

// takeKept puts the arenas that were kept first among the machine's, if nothing has happened to
// it or its journal since, and returns their note.
func (m *machine) takeKept() *node.Kept {
	k, d := m.kept, &m.disk
	m.kept = nil
	same := func(a, b []byte) bool { return &a[0] == &b[0] }
	if k == nil || k.reboots != m.reboots || !d.whole || d.copied || d.remounted || !slices.EqualFunc(k.batches, d.batches, same) {
		return nil
	}
	added := m.arenas[min(len(k.arenas), len(m.arenas)):]
	m.arenas = nil
	for _, a := range k.arenas {
		m.arenas = append(m.arenas, a.Heir())
	}
	m.arenas = append(m.arenas, added...)
	return k.note
}

func (m *machine) inherit(note *node.Kept) {
	m.w.count("restarts that kept the memory")
	if err := m.node.Inherit(note); err != nil {
		m.w.failf("bad memory: %v: %v", m, err)
	}
}
