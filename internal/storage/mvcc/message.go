package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A message's write counts as made at its stamp, and so must lose to a later decision, although its
// version is higher than the result's. It is marked, so that the key's home can tell; see package decider.

// MarkOfMessage marks a new set or delete.
func MarkOfMessage(write *Record) { write.History = append(newHistory(write), itemOfMessage) }

// OfMessage reports whether a record has that mark.
func OfMessage(r *Record) bool {
	return len(r.History) > 0 && r.Flags&Filled == 0 && !Decided(r) && historyOf(r).ofMessage
}

// WrittenBetween reports whether a key may have had a write, other than a message's, between a version and a message's write.
// An atomic one counts once it is applied, since its mark may be another message's.
func (s *Store) WrittenBetween(hash uint64, key []byte, low stamp.Version, message *Record) bool {
	between := func(v stamp.Version) bool { return low.Less(v) && v.Less(message.Version) }
	counts := func(r *Record) bool {
		h := historyOf(r)
		return between(h.write) && !h.ofMessage || between(h.prior)
	}
	if settled, _ := s.settled.Get(hash, key); counts(message) || counts(&settled) {
		return true
	}
	for _, list := range s.chains.get(hash).lists() {
		for _, l := range list.links {
			if e := l.entry; between(e.Version) && string(e.Key) == string(key) && e.Flags&Filled == 0 && !OfMessage(&e.Record) {
				return true
			}
		}
	}
	return false
}
