package mvcc

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// TableKeys returns how many records have settled, tombstones and the cluster's own included.
func (s *Store) TableKeys() int { return s.settled.Len() }

// PutScanned is Put for the records of another table of about so many keys, which come in the
// order of its Scan. It reports whether the store had lacked this one.
func (s *Store) PutScanned(key []byte, r *Record, keys int) (lacked bool) {
	var at slot
	hash := keyspace.Hash(key)
	s.settled.Reserve(hash, keys)
	at.had = s.settled.Seek(&at.place, hash, key, &at.old)
	// A plain value is already the join of all that its table has had of the key.
	if r.Flags == 0 && bare(r.History) {
		if !at.had && s.archive.Empty() {
			s.replace(&at, hash, key, r)
			return true
		}
		if old := &at.old; at.had && old.Flags == 0 && old.Version == r.Version && bytes.Equal(old.History, r.History) {
			return false
		}
	}
	lacked = s.Lacks(key, r)
	if lacked {
		s.Put(key, *r)
	}
	return lacked
}
