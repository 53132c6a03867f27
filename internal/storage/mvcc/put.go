package mvcc

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/archive"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// slot is a key's place in the table, and the record that is there.
type slot struct {
	place table.Place
	old   Record
	had   bool
}

// put joins r, whose history is h, with the key's settled record.
func (s *Store) put(hash uint64, key []byte, r *Record, h *history) {
	if s.Tap != nil {
		s.tapRecord(hash, key, r)
	}
	var at slot
	at.had = s.settled.Seek(&at.place, hash, key, &at.old)
	s.joinAt(&at, hash, key, r, h)
}

// putEntry is put for an entry.
func (s *Store) putEntry(e *Entry) {
	var at slot
	at.had = s.settled.Seek(&at.place, e.Hash, e.Key, &at.old)
	top, ok := s.joiner.joinPlainly(&at.old, e)
	if !ok {
		s.joinAt(&at, e.Hash, e.Key, &e.Record, e.history())
		return
	}
	if invariants.Enabled {
		s.checkJoined(e, &top)
	}
	if top.Version != at.old.Version || !bytes.Equal(top.History, at.old.History) {
		s.replace(&at, e.Hash, e.Key, &top)
	}
}

func (s *Store) joinAt(at *slot, hash uint64, key []byte, r *Record, h *history) (changed bool) {
	joined, added := s.joiner.join(&at.old, r, h)
	if at.had && !added {
		return false
	}
	s.replace(at, hash, key, &joined)
	return true
}

func (s *Store) replace(at *slot, hash uint64, key []byte, r *Record) {
	if r.Flags == Dead|Filled {
		// A fill's version is old, and its tombstone must outlast lower fills.
		r.Expires = max(r.Expires, s.Horizon.Max())
	}
	if at.had {
		s.tally(hash, key, &at.old, -1)
	}
	s.tally(hash, key, r, 1)
	s.settled.Set(&at.place, key, r)
}

// Put takes a version that has settled elsewhere. Horizon must cover it.
func (s *Store) Put(key []byte, r Record) {
	hash, h := keyspace.Hash(key), historyOf(&r)
	s.recall(hash, key, &r, h)
	s.put(hash, key, &r, h)
}

// Lacks reports whether a record would change what has settled for its key.
func (s *Store) Lacks(key []byte, r *Record) bool { return s.lacks(key, r, historyOf(r)) }

// LacksEntry is Lacks for an entry.
func (s *Store) LacksEntry(e *Entry) bool { return s.lacks(e.Key, &e.Record, e.history()) }

// lacks uses up h, which is the history of r.
func (s *Store) lacks(key []byte, r *Record, h *history) bool {
	hash := keyspace.Hash(key)
	old, had := s.settled.Get(hash, key)
	if !had {
		// A copy brings every tombstone of the last minute, and most are in the archive.
		old = s.archived(hash, key, func(b *archive.Bounds) bool { return !b.Version.Less(r.Version) })
		had = old.Flags != 0
	}
	_, added := s.joiner.join(&old, r, h)
	return added || !had
}
