package table

import (
	"slices"
	"sort"

	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// ranking orders the keys of the districts that a table Displaces by rank, so that a page of a listing
// need not look at them all. It is on the heap, and takes 8 to 16 bytes for each such key.
type ranking struct {
	// districts has a bit for each one that is here.
	districts [1 << districtBits / 8]uint8
	// chunks are sorted and not empty.
	chunks [][]rankedTag
}

// rankedTag is a key's district, above its rank, above the rest of its tag.
type rankedTag uint64

const (
	chunkTags = 512
	// A step of RangeByRank hashes about rankStepBytes, where each key counts for rankKeyBytes more than its length.
	rankStepBytes, rankKeyBytes = 256 << 10, 64
)

func newRankedTag(cursor, rank uint64) rankedTag {
	return rankedTag((cursor/DistrictCursors<<rankBits|rank)*DistrictCursors + cursor%DistrictCursors)
}

func (r rankedTag) rank() uint64 { return uint64(r) / DistrictCursors % Ranks }

func (r rankedTag) cursor() uint64 {
	return uint64(r)/DistrictCursors/Ranks*DistrictCursors + uint64(r)%DistrictCursors
}

func (x *ranking) has(cursor uint64) bool {
	district := cursor / DistrictCursors
	return x.districts[district/8]>>(district%8)&1 != 0
}

// seek returns the place of the first item from r on. Past the last, it is one chunk too far.
func (x *ranking) seek(r rankedTag) (chunk, i int) {
	chunk = sort.Search(len(x.chunks), func(c int) bool { return x.chunks[c][len(x.chunks[c])-1] >= r })
	if chunk < len(x.chunks) {
		i, _ = slices.BinarySearch(x.chunks[chunk], r)
	}
	return chunk, i
}

func (x *ranking) insert(r rankedTag) {
	c, i := x.seek(r)
	if len(x.chunks) == 0 {
		x.chunks = append(x.chunks, nil)
	} else if c == len(x.chunks) {
		c, i = c-1, len(x.chunks[c-1])
	}
	chunk := slices.Insert(x.chunks[c], i, r)
	if x.chunks[c] = chunk; len(chunk) == chunkTags {
		x.chunks = slices.Replace(x.chunks, c, c+1, slices.Clone(chunk[:chunkTags/2]), slices.Clone(chunk[chunkTags/2:]))
	}
}

func (x *ranking) remove(r rankedTag) {
	c, i := x.seek(r)
	switch chunk := slices.Delete(x.chunks[c], i, i+1); {
	case len(chunk) == 0:
		x.chunks = slices.Delete(x.chunks, c, c+1)
	case len(chunk) < cap(chunk)/4:
		x.chunks[c] = slices.Clone(chunk)
	default:
		x.chunks[c] = chunk
	}
}

// rankAdded follows the insertion of a record at a cursor.
func (t *Table) rankAdded(cursor uint64, ref slab.Ref) {
	if x := &t.index.ranking; x.has(cursor) {
		x.insert(newRankedTag(cursor, Rank(block(t.arena.Block(ref)).key())))
	}
	t.rankDistrict(cursor)
}

// rankDistrict adds a cursor's district to the ranking, if it has come to need that.
func (t *Table) rankDistrict(cursor uint64) {
	x := &t.index.ranking
	if !t.Displaces(cursor) || x.has(cursor) {
		return
	}
	district := cursor / DistrictCursors
	x.districts[district/8] |= 1 << (district % 8)
	for from := tag(district * DistrictCursors); uint64(from)/DistrictCursors == district; {
		s := t.index.segment(from)
		for _, slot := range s.slots {
			if slot != 0 && uint64(slot.tag())/DistrictCursors == district {
				x.insert(newRankedTag(uint64(slot.tag()), Rank(block(t.arena.Block(slot.ref())).key())))
			}
		}
		from = s.end()
	}
}

// RangeByRank visits the keys of a district that have ranks from one on, up to an end that it returns.
// That is Ranks once the district is done. Visit is as for Scan, and may be given keys with other ranks too.
func (t *Table) RangeByRank(district, from uint64, visit func(key []byte)) (end uint64) {
	work := 0
	look := func(key []byte, _ Record) {
		work += rankKeyBytes + len(key)
		visit(key)
	}
	if t.index == nil || !t.index.ranking.has(district) {
		t.Range(district, district+DistrictCursors, look)
		return Ranks
	}
	x, seen, last := &t.index.ranking, map[uint64]bool{}, from
	for c, i := x.seek(newRankedTag(district, from)); c < len(x.chunks); c, i = c+1, 0 {
		for _, r := range x.chunks[c][i:] {
			switch cursor := r.cursor(); {
			case cursor >= district+DistrictCursors:
				return Ranks
			case work >= rankStepBytes && r.rank() != last:
				return r.rank()
			case !seen[cursor]:
				seen[cursor] = true
				t.Range(cursor, cursor+1, look)
			}
			last = r.rank()
		}
	}
	return Ranks
}
