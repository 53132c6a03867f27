package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// rankedPageBytes is about the size of a page of pageByRank.
const rankedPageBytes = 512 << 10

// spilledPageKeys is about how many keys a page of pageByHash reads from disk.
const spilledPageKeys = 512

// Each page looks at every unsettled entry, so it grows with their number.
const unsettledPerListed, maxExtraListed = 64, 2048

// page returns the keys of one step of a listing, live or not and some twice, and the next position.
func (s *versions) page(position uint64, view *mvcc.View) (keys [][]byte, next uint64) {
	switch cursor, rank := table.SplitPosition(position); {
	case cursor >= table.Cursors:
		return nil, 0
	case rank != 0 || s.store.Displaces(cursor):
		return s.pageByRank(cursor-cursor%table.DistrictCursors, rank, view)
	default:
		return s.pageByHash(cursor, view)
	}
}

// pageByHash stops short of any district with displaced keys, and of more spilled keys than it may read.
func (s *versions) pageByHash(cursor uint64, view *mvcc.View) (keys [][]byte, next uint64) {
	end := cursor
	_, unsettled, _ := s.store.Sizes()
	batch := listBatch + min(unsettled/unsettledPerListed, maxExtraListed)
	for more := true; more; more = end != 0 && len(keys) < batch {
		end = s.store.Scan(end, func(key []byte, _ mvcc.Record) { keys = append(keys, bytes.Clone(key)) })
	}
	scanned := cmp.Or(end, table.Cursors)
	if end = scanned; s.store.SpillMayShow(view) {
		end = min(end, cursor+1+table.Cursors*spilledPageKeys/uint64(s.spilled.Len()))
	}
	for district := cursor - cursor%table.DistrictCursors; district < end; district += table.DistrictCursors {
		if s.store.Displaces(district) {
			end = district
		}
	}
	if end < scanned {
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return table.CursorOf(keyspace.Hash(key)) >= end })
	}
	s.visitUnsettled(cursor, end, view, func(key []byte) { keys = append(keys, key) })
	return keys, end % table.Cursors
}

// pageByRank returns a district's keys from a rank on, as far as the table's step goes.
func (s *versions) pageByRank(district, from uint64, view *mvcc.View) (keys [][]byte, next uint64) {
	type rankedKey struct {
		rank uint64
		key  []byte
	}
	var left []rankedKey
	visit := func(key []byte) {
		if rank := table.Rank(key); rank >= from {
			left = append(left, rankedKey{rank, key})
		}
	}
	end := district + table.DistrictCursors
	endRank := s.store.RangeByRank(district, from, visit)
	s.visitUnsettled(district, end, view, visit)
	left = slices.DeleteFunc(left, func(k rankedKey) bool { return k.rank >= endRank })
	slices.SortFunc(left, func(a, b rankedKey) int { return cmp.Compare(a.rank, b.rank) })
	size := 0
	for i, k := range left {
		if size >= rankedPageBytes && k.rank != left[i-1].rank {
			return keys, table.RankedPosition(district, k.rank)
		}
		keys, size = append(keys, bytes.Clone(k.key)), size+wireBytes(k.key, nil)
	}
	if endRank < table.Ranks {
		return keys, table.RankedPosition(district, endRank)
	}
	return keys, end % table.Cursors
}

// visitUnsettled visits the keys of the entries between two cursors, in memory or spilled.
func (s *versions) visitUnsettled(from, end uint64, view *mvcc.View, visit func(key []byte)) {
	first, last := table.FirstHash(from), table.FirstHash(end)-1 // the last end wraps to zero
	if s.store.SpillMayShow(view) {
		for _, key := range s.spilled.Keys(first, last) {
			visit(key)
		}
	}
	for key := range s.store.UnsettledKeys(first, last) {
		visit(key)
	}
}
