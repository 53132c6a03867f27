// Package keyspacetest makes keys for tests.
package keyspacetest

import (
	"encoding/binary"
	"math/bits"
)

// KeyWithHash runs XXH64 of eight bytes backwards.
func KeyWithHash(h uint64) []byte {
	const p1, p2, p3, p4, p5 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
	divide := func(n, odd uint64) uint64 {
		inverse := odd
		for range 5 {
			inverse *= 2 - odd*inverse
		}
		return n * inverse
	}
	h = divide(h^h>>32, p3)
	h = divide(h^h>>29^h>>58, p2)
	h = bits.RotateLeft64(divide((h^h>>33)-p4, p1), -27) ^ (p5 + 8)
	return binary.LittleEndian.AppendUint64(nil, divide(bits.RotateLeft64(divide(h, p1), -31), p2))
}
