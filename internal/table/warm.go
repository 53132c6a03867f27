package table

import "github.com/waypoint-cache/waypoint/internal/prefetch"

// Lookup names a key that is about to be read or written.
type Lookup struct {
	Table *Table
	Hash  uint64
}

// warmBytes is how much of a record is fetched before its size is known.
const warmBytes = 160

// Warm pulls the slots and records of some keys into the processor's cache. It
// changes no answer. A lone Get waits for memory two or three times in a row,
// whereas here the waits of all the keys overlap. It pays from about four keys,
// up to a few hundred.
func Warm(lookups []Lookup) {
	for _, l := range lookups {
		if x, tag := l.Table.index, tagOf(l.Hash); x != nil {
			s := x.segment(tag)
			prefetch.Value(&s.slots[s.home(tag)])
		}
	}
	for _, l := range lookups {
		if x, tag := l.Table.index, tagOf(l.Hash); x != nil {
			s := x.segment(tag)
			if at := s.seek(tag); s.holds(at, tag) {
				b := x.arena.Block(s.slots[at].ref())
				prefetch.Bytes(b[:min(len(b), warmBytes)])
			}
		}
	}
}

// Expect fetches the memory that a Put of key and r is likely to write.
func (t *Table) Expect(key []byte, r *Record) { t.arena.Expect(blockBytes(key, r)) }

// warmScan fetches the headers of the records in some slots, and then their expiries.
func (t *Table) warmScan(slots []slot) {
	for _, s := range slots {
		if s != 0 {
			prefetch.Bytes(t.arena.Block(s.ref())[:headerBytes])
		}
	}
	for _, s := range slots {
		if s != 0 {
			b := block(t.arena.Block(s.ref()))
			prefetch.Bytes(b[b.valueEnd():b.size()])
		}
	}
}
