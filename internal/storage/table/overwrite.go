package table

import (
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// Set in steps, for a batch of keys that Warm has just looked up, and with no second search.
// From Warm until the last Overwrite, no key may be added or deleted, and no block may move.

// maxPlannedBytes bounds the holes that a batch leaves, since none is closed until it ends.
const maxPlannedBytes = 32 << 10

// Found reports whether Warm found key's record, and if so fills in a zero r. It may miss one.
func (l *Lookup) Found(key []byte, r *Record) bool {
	if l.slot != nil {
		if b := l.block(); string(b.key()) == string(key) {
			b.read(r)
			return true
		}
	}
	l.slot = nil
	return false
}

// Plan says what size the key's next record will have. It reports whether Overwrite can store that.
func (l *Lookup) Plan(size int) bool {
	if size > maxPlannedBytes {
		return false
	}
	arena := l.Table.arena
	if l.size, l.to = size, arena.ExpectClass(size); l.slot == nil {
		return false
	}
	oldSize := l.block().size()
	if oldSize <= maxPlannedBytes {
		l.from = arena.ExpectClass(oldSize)
	}
	return oldSize <= maxPlannedBytes
}

// WarmPlanned fetches the start of the blocks that planned records will probably go to.
func WarmPlanned(lookups []Lookup) {
	for i := range lookups {
		l := &lookups[i]
		var next []byte
		switch {
		case l.size == 0:
		case l.to == l.from:
			next = l.block()
		default:
			next = l.Table.arena.Next(l.to)
		}
		l.next = prefetch.SpanOf(next[:min(len(next), l.size, WarmValueBytes)])
	}
	for i := range lookups {
		lookups[i].next.FetchStart()
	}
}

// WarmRest fetches the rest of one.
func (l *Lookup) WarmRest() { l.next.Fetch() }

// Version returns that of the record which the key now has.
func (l *Lookup) Version() stamp.Version { return l.block().version() }

// Overwrite stores the planned record. The key's present one must still be of the size that Plan found.
func (l *Lookup) Overwrite(key []byte, r *Record) {
	arena, owner, old := l.Table.arena, l.Table.index.owner, l.slot.ref()
	ref := old
	if l.to != l.from {
		ref = arena.AllocIn(owner, l.to)
		*l.slot = newSlot(l.slot.tag(), ref)
		arena.FreeIn(old, l.from)
	}
	block(arena.Block(ref)).write(owner, key, r)
}

func (b block) version() stamp.Version {
	return stamp.Version{Time: stamp.Time(b.word(8)), Rand: b.word(16)}
}
