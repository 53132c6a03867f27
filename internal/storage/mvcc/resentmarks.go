package mvcc

import "bytes"

// RepeatDot gives a new mark a dot of its own write's value, if the key has had that. A copy of an
// atomic write is then no rival to a fill whose miss saw the original.
func (s *Store) RepeatDot(hash uint64, key []byte, r *Record) {
	mark, _, ok := cutMark(r.History)
	if !ok || mark.at != 0 {
		return
	}
	if top, _ := s.Find(hash, key, &Everything); top.Version.Less(mark.Version) {
		return
	}
	settled, _ := s.settled.Get(hash, key)
	h := historyOf(&settled)
	for _, list := range s.chains.get(hash).lists() {
		if e := list.links[len(list.links)-1].entry; e.Version == mark.Version && bytes.Equal(e.Key, key) {
			h.addWrites(e.history())
		}
	}
	for log, at := range h.own.All() {
		if h.write == mark.Version && (mark.at == 0 || at < mark.at) {
			mark.log, mark.at = log, at
		}
	}
	if mark.at != 0 {
		r.History = mark.appendTo(nil)
	}
}
