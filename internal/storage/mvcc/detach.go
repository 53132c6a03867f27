package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// An entry lies in a chunk of its log, and keeps all that alive. Neighbours nearly always settle together.
// But a few that depend on a region behind a cut would each keep a whole chunk, which nothing counts. So those
// are given memory of their own. If many wait, they fill their chunks, and a copy would only double them.

// detaching knows whether the entries that wait are few.
type detaching struct {
	// credit is the bytes that have lately settled, less those that have had to wait. From when
	// it runs out until it is full again they are many, so that few chunks are both copied and kept.
	credit int64
	many   bool
	// bytes is that of the detached entries which have not settled.
	bytes int64
}

// DetachedBytes returns how much of the unsettled entries' memory is surely not that of a log.
func (s *Store) DetachedBytes() int64 { return s.detaching.bytes }

func (d *detaching) noteSettled(bytes int) { d.spend(-bytes) }

func (d *detaching) spend(bytes int) {
	d.credit = min(max(d.credit-int64(bytes), 0), maxDetachCredit)
	d.many = d.credit == 0 || d.many && d.credit < maxDetachCredit
}

// count takes an entry that is added (n = 1) or removed (-1).
func (d *detaching) count(e *Entry, n int64) {
	if e.is(detached) {
		d.bytes += n * e.Bytes()
	}
}

// detachIfLonely takes an item of about so many bytes, that will wait for region r.
func (s *Store) detachIfLonely(item *queued, bytes int, r stamp.Region) {
	if s.Horizon[r] > s.Horizon.Max()-detachBehind {
		return
	}
	if s.detaching.spend(bytes); s.detaching.many {
		return
	}
	if e := s.claim(item); !e.is(detached) {
		e.Own(e.Key, e.Value)
		e.note(detached, true)
		s.detaching.count(e, 1)
	}
}
