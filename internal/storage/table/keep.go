package table

import (
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Kept is all of a Table that is not in its arena.
type Kept struct {
	Owner     slab.OwnerID
	Keys      int
	Directory []entry

	Displacement Displacement
}

// Keep empties the table, but leaves its records in the arena for Resume.
func (t *Table) Keep() Kept {
	x := t.index
	if x == nil {
		return Kept{}
	}
	k := Kept{x.owner, t.keys, slices.Clone(x.directory), x.displacement}
	x.setDirectory(nil)
	t.index, t.keys = nil, 0
	return k
}

// Resume gives an empty table the records of one that was kept in its arena.
func (t *Table) Resume(k *Kept) {
	if k.Owner == 0 {
		return
	}
	x := &index{arena: t.arena, owner: k.Owner, displacement: k.Displacement, depth: uint8(bits.Len(uint(len(k.Directory) - 1)))}
	t.arena.Rejoin(x.owner, x.moved)
	x.setDirectory(slices.Clone(k.Directory))
	t.index, t.keys = x, k.Keys
	for cursor := uint64(0); cursor < Cursors; cursor += DistrictCursors {
		t.rankDistrict(cursor)
	}
}
