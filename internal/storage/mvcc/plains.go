package mvcc

import (
	"bytes"
	"iter"
	"slices"
	"unsafe"

	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// plains finds the plain entries of a hash, in the order in which they came.
//
// It is a table with linear probing, at most half full, and has a slot for each entry.
type plains struct {
	slots []plainSlot
	used  int
}

type plainSlot struct {
	hash uint64
	at   rawPlace
}

// rawPlace is a Raw in a third of the room: a pointer to its head, which has its size.
type rawPlace = *rawHead

type rawHead [headBytes]byte

func (r Raw) place() rawPlace { return (*rawHead)(r) }

func (h *rawHead) raw() Raw { return unsafe.Slice(&h[0], narrow(h[:], atSize)) }

func (t *plains) warm(hash uint64) {
	if t.slots != nil {
		// A probe often looks at the next slot, and a removal always does.
		run := t.slots[home(hash)&(len(t.slots)-1):]
		prefetch.Slice(run[:min(len(run), 2)])
	}
}

// warmEntries fetches the start of the entries with a hash, once their slots have been fetched.
func (t *plains) warmEntries(hash uint64) {
	for i := home(hash); t.used > 0; i++ {
		if slot := &t.slots[i&(len(t.slots)-1)]; slot.at == nil {
			return
		} else if slot.hash == hash {
			prefetch.Bytes(slot.at, warmRawBytes)
		}
	}
}

// first returns the earliest entry with a hash, or nil.
func (t *plains) first(hash uint64) rawPlace {
	if t.used == 0 {
		return nil
	}
	for i := home(hash); ; i++ {
		if slot := &t.slots[i&(len(t.slots)-1)]; slot.at == nil || slot.hash == hash {
			return slot.at
		}
	}
}

// of yields the entries of a key.
func (t *plains) of(hash uint64, key []byte) iter.Seq[Raw] {
	return func(yield func(Raw) bool) {
		for i := home(hash); t.used > 0; i++ {
			slot := &t.slots[i&(len(t.slots)-1)]
			if slot.at == nil || slot.hash == hash && bytes.Equal(slot.at.raw().Key(), key) && !yield(slot.at.raw()) {
				return
			}
		}
	}
}

// add reports false, and adds nothing, if the hash has maxPlains entries.
func (t *plains) add(hash uint64, at rawPlace) bool {
	if 2*t.used >= len(t.slots) {
		t.resize(max(2*len(t.slots), minChainSlots))
	}
	for i, alike := home(hash), 0; alike < maxPlains; i++ {
		slot := &t.slots[i&(len(t.slots)-1)]
		if slot.at == nil {
			*slot = plainSlot{hash, at}
			t.used++
			return true
		} else if slot.hash == hash {
			alike++
		}
	}
	return false
}

// resize starts from an empty slot, so that the entries of a hash keep their order.
func (t *plains) resize(slots int) {
	old := t.slots
	*t = plains{slots: make([]plainSlot, slots)}
	start := slices.Index(old, plainSlot{})
	for i := range old {
		if slot := old[(start+i)&(len(old)-1)]; slot.at != nil {
			t.add(slot.hash, slot.at)
		}
	}
}

// remove reports whether the entry was there.
func (t *plains) remove(hash uint64, at rawPlace) bool {
	slots, mask := t.slots, len(t.slots)-1
	hole := home(hash) & mask
	for ; slots[hole].at != at; hole = (hole + 1) & mask {
		if slots[hole].at == nil {
			return false
		}
	}
	// Later entries move back into the hole, unless that is before their home.
	for i := (hole + 1) & mask; slots[i].at != nil; i = (i + 1) & mask {
		if (i-home(slots[i].hash))&mask >= (i-hole)&mask {
			slots[hole], hole = slots[i], i
		}
	}
	slots[hole] = plainSlot{}
	if t.used--; 32*t.used < len(slots) && len(slots) > 64*minChainSlots {
		t.resize(len(slots) / 4)
	}
	return true
}
