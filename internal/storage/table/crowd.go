package table

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
)

// keyspace.Hash has no secret, so a writer can craft any number of keys for one segment. That
// splits until it is at maxDepth, and is then "closed": it keeps the keys that it has, and each
// new one is "displaced" to a second hash, which has a secret and so cannot be aimed.
//
// Invariants:
//
//   - A key lies at its own hash, or at its second if its own segment is closed. It stays there.
//   - A closed segment stays closed, since segments are never joined.
//   - Both hashes of a key are in one district, so tables agree on the keys of a whole district.

const districtBits = 8

// DistrictCursors is how many of Scan's cursors make up a district.
const DistrictCursors = Cursors >> districtBits

// Displacement is what a table needs to find its displaced keys. It is zero until a segment closes.
type Displacement struct {
	Secret [16]byte
	// Districts has a bit for each one with a closed segment.
	Districts [1 << districtBits / 8]uint8
}

func (s segment) closed() bool { return s.depth == maxDepth }

// noteClosed takes a tag of a closed segment.
func (d *Displacement) noteClosed(t tag) {
	if *d == (Displacement{}) {
		_, _ = rand.Read(d.Secret[:]) // it never fails
	}
	district := uint64(t) / DistrictCursors
	d.Districts[district/8] |= 1 << (district % 8)
}

func (d *Displacement) secondHash(hash uint64, key []byte) uint64 {
	var room [128]byte
	sum := sha256.Sum256(append(append(room[:0], d.Secret[:]...), key...))
	const within = 1<<(64-districtBits) - 1
	return hash&^within | binary.BigEndian.Uint64(sum[:])&within
}

// Displaces reports whether a Scan may meet keys of a cursor's district away from their own hashes.
func (t *Table) Displaces(cursor uint64) bool {
	district := cursor / DistrictCursors
	return t.index != nil && t.index.displacement.Districts[district/8]>>(district%8)&1 != 0
}

// Locate returns the hash at which a key lies, or would if it were put now.
func (t *Table) Locate(hash uint64, key []byte) uint64 {
	if t.index == nil || t.index.depth < maxDepth {
		return hash
	}
	return t.locateInCrowds(hash, key)
}

// locateInCrowds is apart so that Locate is inlined.
func (t *Table) locateInCrowds(hash uint64, key []byte) uint64 {
	if t.index.segment(tagOf(hash)).closed() {
		// The second hash comes first, since a thousand keys may lie at the other.
		if second := t.index.displacement.secondHash(hash, key); t.liesAt(second, key) || !t.liesAt(hash, key) {
			return second
		}
	}
	return hash
}

func (t *Table) liesAt(hash uint64, key []byte) bool {
	_, _, b := t.find(tagOf(hash), key)
	return b != nil
}
