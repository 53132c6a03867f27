package table

import "runtime"

// Lookup names a key that is about to be read or written.
type Lookup struct {
	Table *Table
	Hash  uint64
}

// Warm pulls the slots and records of some keys into the processor's cache. It
// changes no answer. A lone Get waits for memory two or three times in a row,
// whereas here the waits of all the keys overlap. It pays from about four keys,
// up to a few hundred.
func Warm(lookups []Lookup) {
	const lineBytes, recordLines, group = 64, 3, 32
	var sum byte
	for len(lookups) > 0 {
		// Each pass is a short loop of loads that no branch depends on, so
		// that the processor runs many of them at once.
		var homes [group]*slot
		var records [group][]byte
		now := lookups[:min(group, len(lookups))]
		lookups = lookups[len(now):]
		for i, l := range now {
			if x := l.Table.index; x != nil {
				s := x.segment(tagOf(l.Hash))
				homes[i] = &s.slots[s.home(tagOf(l.Hash))]
			}
		}
		for _, home := range homes[:len(now)] {
			if home != nil {
				sum += byte(*home)
			}
		}
		for i, l := range now {
			if x, tag := l.Table.index, tagOf(l.Hash); x != nil {
				s := x.segment(tag)
				if at := s.seek(tag); s.holds(at, tag) {
					records[i] = x.arena.Block(s.slots[at].ref())
				}
			}
		}
		for _, b := range records[:len(now)] {
			for at := 0; at < min(len(b), recordLines*lineBytes); at += lineBytes {
				sum += b[at]
			}
		}
	}
	runtime.KeepAlive(sum)
}
