package mvcc

import (
	"iter"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// Loser is what a store remembers of a key's settled writes beyond its record.
// A copy must carry it, since those writes spoil a fill that did not see them.
type Loser struct {
	Key []byte
	// Settled is the version of the record.
	Settled stamp.Version
	Stamps  stamp.Vector
}

// Loser returns what goes with a settled record, if anything does.
func (s *Store) Loser(key []byte, settled stamp.Version) (Loser, bool) {
	if s.losers[0] == nil && s.losers[1] == nil {
		return Loser{}, false
	}
	hash := keyspace.Hash(key)
	stamps, older := s.losers[0].rivals(hash, &Record{}), s.losers[1].rivals(hash, &Record{})
	stamps.Merge(&older)
	return Loser{key, settled, stamps}, stamps != stamp.Vector{}
}

// TakeLoser remembers another store's Loser, and then yields the fills that it
// spoils, with their entries unless they have settled. Held is a watermark: the
// writes within it have already spoilt what they could.
func (s *Store) TakeLoser(l *Loser, held *stamp.Vector) iter.Seq2[stamp.Version, *Entry] {
	hash := keyspace.Hash(l.Key)
	s.youngest().add(hash, l.Stamps)
	return func(yield func(stamp.Version, *Entry) bool) {
		r, _ := s.settled.Get(hash, l.Key)
		if r.Flags&Filled != 0 && l.Settled.Less(r.Version) && !held.Covers(&l.Stamps) && !yield(r.Version, nil) {
			return
		}
		for e := range s.chains.get(hash).all(l.Key) {
			if e.Flags&Filled != 0 && s.missed(e, l.Stamps) && !yield(e.Version, e) {
				return
			}
		}
	}
}
