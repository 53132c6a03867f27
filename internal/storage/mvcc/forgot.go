package mvcc

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// forgetting tells whether a key with no record has never had one.
type forgetting struct {
	// Forgot says that the tombstone of some client's key has been purged. Only Clear unsets it.
	Forgot bool
	// HasEvicted says that the store has evicted a value, or has let go of the tombstone that another store left for one.
	HasEvicted bool
	// firstLapse is the earliest of those that have left the table, for the archive or for good.
	firstLapse stamp.Time
}

// noteLeaving is told of each tombstone that leaves the table.
func (s *Store) noteLeaving(key []byte, tombstone *Record) {
	s.HasEvicted = s.HasEvicted || Evicted(tombstone)
	if !s.Forgot && !keyspace.Reserved(key) {
		s.firstLapse = min(cmp.Or(s.firstLapse, stamp.Never), max(Lapse(tombstone), 1))
		s.notePurge()
	}
}

// notePurge must be called whenever tombstones are dropped up to Limits.Purge.
func (s *Store) notePurge() {
	s.Forgot = s.Forgot || s.firstLapse != 0 && s.firstLapse <= s.Limits.Purge
}

// FilledBelow reports whether r is a fill whose row has a lower revision than this.
func FilledBelow(r *Record, revision Revision) bool {
	return r.Flags == Filled && historyOf(r).revision.Below(revision)
}

// ShowsBlank reports whether neither a view nor the archive has a sign that key has had a value. It may read the disk.
func (s *Store) ShowsBlank(hash uint64, key []byte, view *View) bool {
	shown, _ := s.FindInMemory(hash, key, view)
	return Blank(shown.Version) && Blank(s.archived(hash, key, always).Version)
}
