package spill

import "github.com/waypoint-cache/waypoint/internal/storage/mvcc"

// Walk visits the entries that a Store held when the Walk began, even if they have
// been taken out since, so long as the Store is not trimmed. It may also visit some
// that had been recalled. The zero Walk is done.
type Walk struct{ left []stretch }

// stretch is the entries of a queue from one offset up to another.
type stretch struct {
	queue    *queue
	from, to int64
}

// Walk begins a Walk over the writes of the regions that have a bit in origins, and
// over all entries that were made from settled records.
func (s *Store) Walk(origins uint8) (w Walk) {
	for r, q := range &s.queues {
		switch {
		case q == nil || q.empty():
		case origins&(1<<r) != 0:
			w.left = append(w.left, stretch{q, q.head, q.tape.end()})
		default:
			w.left = append(w.left, q.records...)
		}
	}
	return w
}

// Done reports whether Next has nothing more.
func (w *Walk) Done() bool { return len(w.left) == 0 }

// Next returns another entry, or nil at the end.
func (w *Walk) Next() *mvcc.Entry {
	if w.Done() {
		return nil
	}
	s := &w.left[0]
	if s.from < s.queue.tape.start {
		w.left = nil
		return nil
	}
	h := s.queue.header(s.from, passAhead)
	e := s.queue.entry(s.from, &h)
	s.from += headerBytes + h.size
	if s.from == s.to {
		w.left = w.left[1:]
	}
	return e
}
