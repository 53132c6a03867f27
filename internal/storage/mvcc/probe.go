package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A bulk fill has no miss: its row was read some time ago. A probe takes the place of the
// miss, which is sound only if nothing has happened to the key in the window between.

// Window is what a probe tells of a key's recent past.
type Window struct {
	// Remembered is the time after which the replica has forgotten nothing.
	Remembered stamp.Time
	// Changed is when the key was last written, marked, retimed or evicted, or got a fill that has ended.
	Changed stamp.Time
	// Ended is when its last value expired or was deleted.
	Ended stamp.Time
	// Limit, unless zero, is the deadline that a change of TTL would have given a value; see touches.go.
	Limit stamp.Time
	// Held is the revision of the fill that it has for a value, if any.
	Held Revision
}

// Probed is Missed for a row that was read before the miss. Found says that the view shows
// a value at time now, and one that will do. The fills that count as seen are those in the view.
// Others stay its rivals if their values differ.
func (s *Store) Probed(hash uint64, key []byte, view *View, since, now stamp.Time, found bool) Miss {
	miss, fills, touched := s.describe(hash, key, view, since)
	written := miss.Seen.Max()
	for _, r := range fills {
		if r.at <= view.At[r.log/stamp.LogsPerRegion] {
			miss.Seen.Raise(r.log, r.at)
		}
	}
	w := &miss.Window
	shown, _ := s.Find(hash, key, view)
	if !Live(&shown, now) && shown.Version != (stamp.Version{}) {
		w.Ended = max(w.Ended, shown.Expires)
	}
	if !found {
		written = miss.Seen.Max()
	} else if shown.Flags == Filled {
		w.Held = historyOf(&shown).revision
	}
	w.Changed = max(w.Changed, written)
	touched.raise(&miss.Seen)
	w.Ended = max(w.Ended, touched.lapsed())
	switch last := touched.last(); {
	case last.deadline <= now:
		w.Changed, w.Ended = max(w.Changed, last.at), max(w.Ended, last.deadline)
	case last.deadline != stamp.Never:
		w.Limit = last.deadline
	}
	return miss
}
