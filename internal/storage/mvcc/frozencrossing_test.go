package mvcc

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// frozenCounter has a counter that a far message has crossed. Its horizon stands still, as in an export.
type frozenCounter struct {
	*Store
	crossings Crossings
	last      Record
	at        stamp.Time
}

func newFrozenCounter(results int) *frozenCounter {
	f := &frozenCounter{Store: New(slab.NewOnHeap()), last: Record{Version: stamp.Version{Time: longAgo}, Type: table.DecidedString}, at: longAgo + 9}
	SetDates(&f.last, Dates{Made: stamp.Version{Time: longAgo + 5}})
	f.Put(fare, f.last)
	message := Record{Version: stamp.Version{Time: longAgo + 1}}
	MarkOfMessage(&message)
	f.take(3, message)
	f.last.Version = message.Version.Plus(firstDecidedStep)
	for range results {
		f.increment()
	}
	return f
}

func (f *frozenCounter) take(log stamp.Log, r Record) {
	f.at++
	e := stamped(log, f.at, r)
	f.crossings.Note(f.Store, e.Hash, e.Key, &e.Record, e, Wait{})
	f.Add(e)
}

func (f *frozenCounter) increment() {
	f.last.Version = f.last.Version.Plus(1)
	f.take(0, f.last)
}

func (f *frozenCounter) tend() {
	f.crossings.Tend(f.Store, 1, func(*Entry, *Wait, bool) bool { return true })
}

func TestTendingACrossingCopiesNoneOfItsKeysResults(t *testing.T) {
	few, many := newFrozenCounter(1), newFrozenCounter(10_000)
	if least, most := testing.AllocsPerRun(10, few.tend), testing.AllocsPerRun(10, many.tend); most > least || !many.crossings.Any() {
		t.Errorf("it allocates %v times for one result, and %v for many; the crossing is open: %v", least, most, many.crossings.Any())
	}
}

func BenchmarkACrossedCounterInAnExport(b *testing.B) {
	f := newFrozenCounter(10_000)
	for b.Loop() {
		f.increment()
		f.tend()
	}
}
