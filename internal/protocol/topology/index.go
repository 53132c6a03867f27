package topology

import "github.com/waypoint-cache/waypoint/internal/storage/prefetch"

// Index remembers what a map has for some nodes. A lookup touches one cache line, where that of a
// map touches three, one after another. The zero Index is empty.
type Index[T any] struct {
	slots [1024]struct {
		id NodeID
		to *T
	}
}

// place spreads the nodes of a region over neighbouring slots.
func place(id NodeID) int { return (int(id>>3) + int(id.Region())*128) % 1024 }

// Get returns nil unless the index has the node.
func (x *Index[T]) Get(id NodeID) *T {
	if slot := &x.slots[place(id)]; slot.id == id {
		return slot.to
	}
	return nil
}

// Set may push out another node. With nil it forgets this one.
func (x *Index[T]) Set(id NodeID, to *T) {
	slot := &x.slots[place(id)]
	slot.id, slot.to = id, to
}

// AddToWorkingSet is Get, and adds what that reads.
func (x *Index[T]) AddToWorkingSet(set *prefetch.Set, id NodeID) *T {
	prefetch.Add(set, &x.slots[place(id)])
	return x.Get(id)
}
