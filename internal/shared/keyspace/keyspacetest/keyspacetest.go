// Package keyspacetest makes keys for tests.
package keyspacetest

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// KeyWithHash runs XXH64 of eight bytes backwards.
func KeyWithHash(h uint64) []byte { return KeyUnder("", h) }

// KeyUnder returns a prefix of 0, 8 or 16 bytes, and the eight more that give it the hash h.
func KeyUnder(prefix string, h uint64) []byte {
	const p1, p2, p3, p4, p5 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
	divide := func(n, odd uint64) uint64 {
		inverse := odd
		for range 5 {
			inverse *= 2 - odd*inverse
		}
		return n * inverse
	}
	state := p5 + uint64(len(prefix)) + 8
	for word := range slices.Chunk([]byte(prefix), 8) {
		state = bits.RotateLeft64(state^bits.RotateLeft64(binary.LittleEndian.Uint64(word)*p2, 31)*p1, 27)*p1 + p4
	}
	h = divide(h^h>>32, p3)
	h = divide(h^h>>29^h>>58, p2)
	h = bits.RotateLeft64(divide((h^h>>33)-p4, p1), -27) ^ state
	return binary.LittleEndian.AppendUint64([]byte(prefix), divide(bits.RotateLeft64(divide(h, p1), -31), p2))
}
