package table

import (
	"crypto/sha256"
	"encoding/binary"
)

// Tables differ in the order of displaced keys, but the steps of a listing may go to any replica. So
// it takes the keys of such a district by their "ranks", on which all agree. Ranks have no secret,
// but each key that shares another's takes 2^28 tries to find, and only lengthens a page.

const (
	rankBits = 28
	// Ranks is the end of their range.
	Ranks = 1 << rankBits
	// ranked marks a position that is a district above a rank. Any other is a cursor of Scan.
	ranked = 1 << (districtBits + rankBits)
	// Positions is the end of the range of a listing's positions.
	Positions = 2 * ranked
)

// Rank returns the rank of a key.
func Rank(key []byte) uint64 {
	sum := sha256.Sum256(key)
	return binary.BigEndian.Uint64(sum[:]) >> (64 - rankBits)
}

// RankedPosition returns the position of a rank in a cursor's district.
func RankedPosition(cursor, rank uint64) uint64 {
	return ranked | cursor/DistrictCursors<<rankBits | rank
}

// SplitPosition returns a cursor and zero, or for a ranked position its district's first cursor and its rank.
func SplitPosition(position uint64) (cursor, rank uint64) {
	if position < ranked {
		return position, 0
	}
	return (position - ranked) >> rankBits * DistrictCursors, position % (1 << rankBits)
}

// Progress returns a number that rises with each step of a listing.
func Progress(position uint64) uint64 {
	cursor, rank := SplitPosition(position)
	if rank != 0 { // it may follow any cursor of its district
		cursor += DistrictCursors - 1
	}
	return cursor<<rankBits | rank
}
