package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/runtime/upgrade"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// poisonJournal makes m's journal like one of the first release, whose every write had
// a token with a time for a region that does not exist.
func (m *machine) poisonJournal() {
	m.asFirstRelease(func(e *mvcc.Entry) { e.Deps[5] = e.From - 1 })
}

// asFirstRelease takes from m's journal what the first release did not write, changes its logged entries, and upgrades it.
func (m *machine) asFirstRelease(change func(*mvcc.Entry)) {
	var reader wire.Reader
	var writer wire.Writer
	converter := upgrade.NewBatches(m.view)
	for i, batch := range m.disk.batches {
		for len(batch) > 0 {
			shard, frame, rest, err := reader.Next(batch)
			if batch = rest; err != nil {
				m.w.failf("%v", err)
			}
			switch frame := frame.(type) {
			case *wire.ClockOffsets, *wire.History, *wire.Watermarks, *wire.Witnessed:
				continue
			case *wire.Logged:
				entries := frame.Run.Decoded()
				for _, e := range entries {
					change(e)
				}
				converter.MendEntries(entries)
				frame.Run = wire.RunOf(frame.Run.Prev, frame.Run.Last, entries...)
			case *wire.State:
				for i := range frame.Records {
					frame.Records[i].History = nil
				}
				converter.MendState(frame)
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

// One replica has the old write as a settled record, and its peers as an entry of a log.
func TestReplicasAgreeOnAFillAfterAnUpgrade(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		compacted := w.machines[1]
		wrote := w.set(w.machines[0], 0, newSession())
		w.runFor(second)
		compacted.checkpoint()
		w.runFor(second)
		stopAll(w.machines)
		for _, m := range w.machines {
			m.asFirstRelease(func(*mvcc.Entry) {})
		}
		startAll(w.machines)
		w.awaitReady()
		fill := w.missAndFill(compacted, w.ask(w.issue(gateway.Op{Kind: gateway.Del}, 0, compacted, wrote, nil)))
		w.runFor(second)
		for _, m := range w.machines {
			if got := w.get(m, 0, fill.session).got[0]; got != fill.write.number {
				w.failf("%v gave w%d and not the fill", m, got)
			}
		}
	})
}

// Only the first region is refounded. The compacted replica is in either.
func TestReplicasAgreeOnAFillAfterAnUpgradeThatRefoundsAGroup(t *testing.T) {
	for _, index := range []int{1, 4} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
				compacted := w.machines[index]
				w.set(w.machines[0], 0, newSession())
				w.runFor(second)
				compacted.checkpoint()
				w.runFor(second)
				stopAll(w.machines)
				for _, m := range w.machines {
					m.asFirstRelease(func(*mvcc.Entry) {})
					m.disk.whole, m.onlyKilled = m.region != 0, m.region == 0
				}
				startAll(w.machines)
				w.awaitReady()
				w.runFor(second)
				if len(compacted.node.Status().Replicas[0].Losses) == 0 {
					w.failf("no group was refounded")
				}
				fill := w.missAndFill(compacted, w.ask(w.issue(gateway.Op{Kind: gateway.Del}, 0, compacted, newSession(), nil)))
				w.runFor(second)
				for _, m := range w.machines {
					w.shows(w.get(m, 0, fill.session), fill.write.number)
				}
			})
		})
	}
}
