package mvcc

import "slices"

// Walk visits, a few at a time, the entries that were unsettled when it began. The
// store may change between visits. An entry that settles before its turn is left
// out, so a Walk and then a Scan together miss nothing. The zero Walk has ended.
type Walk struct {
	store *Store
	left  []queued
	// diversions is the store's when the walk began. A plain entry has no room to note its own.
	diversions uint64
}

// Walk begins a Walk. It copies a few words for each unsettled entry.
func (s *Store) Walk() Walk {
	return Walk{store: s, diversions: s.diversions, left: slices.AppendSeq(make([]queued, 0, s.unsettled), s.queued())}
}

// Done reports whether every entry has had its turn.
func (w *Walk) Done() bool { return len(w.left) == 0 }

// Step visits a few dozen entries at most, perhaps none, as Scan does with records.
func (w *Walk) Step(visit func(*Entry)) {
	const maxEntries, maxBytes = 32, 256 << 10
	var bytes int64
	for n := 0; n < maxEntries && bytes < maxBytes && !w.Done(); n++ {
		e, plain := w.store.entryOf(w.left[0], new(Entry)), w.left[0].entry == nil
		w.left[0] = queued{}
		w.left = w.left[1:]
		if e.is(diverted) || w.store.Has(e) || plain && w.store.diversions != w.diversions && w.store.LacksEntry(e) {
			bytes += e.Bytes()
			visit(e)
		}
	}
	if w.Done() {
		w.left = nil
	}
}
