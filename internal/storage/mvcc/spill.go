package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Spill holds on disk the entries that a Store has no room for. The store looks there for whatever a view may show.
type Spill interface {
	Add(e *Entry)
	Empty() bool
	// ShowsFrom returns, for each origin, a time that a view needs to admit any of its entries.
	ShowsFrom() stamp.Vector
	// Best returns the highest entry of key that view admits, if that beats floor.
	Best(hash uint64, key []byte, view *stamp.Vector, floor stamp.Version) *Entry
	// MayAmend reports whether a key may have entries that matter though Best passes over them.
	MayAmend(hash uint64) bool
	// Recall takes out the entries of a hash that view admits, and whose ranks are from a version on.
	Recall(hash uint64, view *stamp.Vector, from stamp.Version) []*Entry
}

// SpillMayShow reports whether a lookup with this view may read the disk, and change the store.
func (s *Store) SpillMayShow(view *View) bool {
	return s.hasSpilled() && view.reaches(s.Spill.ShowsFrom())
}

func (s *Store) hasSpilled() bool { return s.Spill != nil && !s.Spill.Empty() }

// reaches reports whether the view has any of these times.
func (v *View) reaches(times stamp.Vector) bool {
	for r, t := range times {
		if v.At[r] >= t {
			return true
		}
	}
	return false
}

// stopBefore lowers until, but not below the view, so that it admits no more of the entries that show from these times.
func (v *View) stopBefore(times stamp.Vector, until *stamp.Vector) {
	if v.reaches(times) {
		until.Limit(&v.At)
		return
	}
	for r, t := range times {
		until[r] = min(until[r], t-1)
	}
}

// findSpilled completes what was found in memory. The view that hides nothing is
// a writer's, which asks only what is on top: a fill is not judged for it by spilled rivals.
func (s *Store) findSpilled(hash uint64, key []byte, view *View) (Record, *Entry) {
	record, e := s.FindInMemory(hash, key, view)
	best := s.Spill.Best(hash, key, new(view.At), record.Version)
	if best != nil && record.Version == (stamp.Version{}) && s.RecallAbove(hash, key, best.Version) {
		return s.Find(hash, key, view)
	}
	if best != nil {
		record, e = best.Record, best
	}
	switch amended := s.Spill.MayAmend(hash); {
	case view.At == Everything.At:
		if amended {
			s.unspill(hash, view, record.Version.Plus(1)) // the marks above it
		}
	case amended || record.Flags&Filled != 0 || Evicted(&record):
		s.RecallShown(hash, view)
		return s.FindInMemory(hash, key, view)
	}
	return record, e
}

// RecallShown moves to memory those spilled entries of a key that a view shows. A fill and
// a miss are judged by the losers too, which takes a chain. The others may wait
// for a stalled cut in any number, so they stay on disk.
func (s *Store) RecallShown(hash uint64, view *View) { s.unspill(hash, view, stamp.Version{}) }

func (s *Store) unspill(hash uint64, view *View, from stamp.Version) {
	if s.SpillMayShow(view) {
		for _, e := range s.Spill.Recall(hash, new(view.At), from) {
			s.Add(e)
		}
	}
}
