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
	// Held is the revision of the fill that it has for a value, if any.
	Held Revision
}

// Probed is Missed for a row that was read before the miss. Found says that the view shows
// a value at time now, and one that will do. The fills that count as seen are those in the view.
// Others stay its rivals if their values differ.
func (s *Store) Probed(hash uint64, key []byte, view *View, since, now stamp.Time, found bool) Miss {
	miss, fills := s.describe(hash, key, view, since)
	written := miss.Seen.Max()
	for _, r := range fills {
		if r.at <= view.At[r.log/stamp.LogsPerRegion] {
			miss.Seen.Raise(r.log, r.at)
		}
	}
	w := &miss.Window
	shown, _ := s.Find(hash, key, view)
	if !Live(&shown, now) {
		w.Ended = max(w.Ended, shown.Expires)
	}
	if !found {
		written = miss.Seen.Max()
	} else if shown.Flags == Filled {
		w.Held = historyOf(&shown).revision
	}
	w.Changed = max(w.Changed, written)
	return miss
}

// Touch returns what is written for a change of TTL that found no value. It hides nothing,
// but has a dot. So a bulk fill of the value that it was meant for loses to it.
func Touch(id stamp.Version) Record { return Retimed(&Record{Flags: Dead}, id, 0) }
