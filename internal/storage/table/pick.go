package table

import (
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Stretch is the cursors from one up to another.
type Stretch struct {
	From, End uint64
	// Skipped has a bit for each eighth that is left out.
	Skipped uint8
}

// Has reports whether the stretch has a cursor.
func (st Stretch) Has(cursor uint64) bool {
	return st.From <= cursor && cursor < st.End && st.Skipped>>(uint32(cursor-st.From)*8/uint32(st.End-st.From))&1 == 0
}

// Pick is Range for several short stretches, whose waits for memory overlap. It visits only the records
// that are wanted, given their Flags and whether they expire, and returns how many it looked at.
func (t *Table) Pick(stretches []Stretch, wanted func(flags uint8, expires bool) bool, visit func(key []byte, r Record)) (looked int) {
	if t.keys == 0 {
		return 0
	}
	for _, st := range stretches {
		s := t.index.segment(tag(st.From))
		home := s.home(tag(st.From))
		prefetch.Slice(s.slots[max(home-nearReach, 0):min(home+3*nearReach, len(s.slots))])
	}
	refs := make([]slab.Ref, 0, 128)
	for _, st := range stretches {
		refs = t.appendRefs(refs, st)
	}
	for _, ref := range refs {
		prefetch.Slice(t.arena.Block(ref)[:1])
	}
	picked := refs[:0]
	for _, ref := range refs {
		b := block(t.arena.Block(ref))
		if first := b.word(0); wanted(uint8(first>>flagsShift)&MaxFlags, first&hasExpiry != 0) {
			prefetch.Slice(b[:b.keyEnd()])
			b.warmEnd()
			picked = append(picked, ref)
		}
	}
	for _, ref := range picked {
		var r Record
		b := block(t.arena.Block(ref))
		b.read(&r)
		visit(b.key(), r)
	}
	return len(refs)
}

func (t *Table) appendRefs(refs []slab.Ref, st Stretch) []slab.Ref {
	for from := tag(st.From); from < tag(st.End); {
		s := t.index.segment(from)
		for _, slot := range s.slots[s.seek(from):] {
			if slot.tag() >= tag(st.End) {
				return refs
			} else if slot != 0 && st.Has(uint64(slot.tag())) {
				refs = append(refs, slot.ref())
			}
		}
		from = s.end()
	}
	return refs
}
