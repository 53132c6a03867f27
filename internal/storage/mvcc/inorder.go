package mvcc

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// TableKeys returns how many records have settled, tombstones and the cluster's own included.
func (s *Store) TableKeys() int { return s.settled.Len() }

// ScannedTogether is how many records are worth a call of WarmScanned.
const ScannedTogether = settleTogether

// WarmScanned fetches the records that the store has of so many keys, which come in the order of a Scan. Their slots lie together, but those do not.
func (s *Store) WarmScanned(hashes []uint64) {
	var lookups [ScannedTogether]table.Lookup
	for i, hash := range hashes {
		lookups[i].Table, lookups[i].Hash = s.settled, hash
	}
	table.WarmRecords(lookups[:len(hashes)])
	table.WarmEnds(lookups[:len(hashes)])
}

// PutScanned is Put for the records of another table of about so many keys, which come in the
// order of its Scan. It reports whether the store had lacked this one. The store must have no Tap.
func (s *Store) PutScanned(hash uint64, key []byte, r *Record, keys int) (lacked bool) {
	var at slot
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
	if s.archive.Empty() {
		return s.joinAt(&at, hash, key, r, historyOf(r))
	}
	lacked = s.Lacks(key, r)
	if lacked {
		s.Put(key, *r)
	}
	return lacked
}
