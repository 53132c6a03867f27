// Package keyspace maps keys to Redis Cluster slots, shards and hashes, and
// states how large keys and values may be.
package keyspace

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Limits on what a client may store or ask for at once.
const (
	MaxKeyBytes   = 4096
	MaxValueBytes = 4 << 20
	MaxKeysPerGet = 4096
	// MaxReadBytes bounds the values of one snapshot, which are copied whole.
	MaxReadBytes = 64 << 20
)

// MaxRecordBytes bounds the value of any record that is stored, journalled or sent. The largest is
// an atomic write's: it is accepted at up to MaxValueBytes, and dating it can then lengthen each TTL.
const MaxRecordBytes = MaxValueBytes + MaxKeysPerGet*binary.MaxVarintLen64

// Slots is the number of Redis Cluster slots.
const Slots = 16384

// Shard is a contiguous range of slots, and the unit of replication.
type Shard uint16

// Hash is the hash that tokens and stores use for a key.
func Hash(key []byte) uint64 { return xxhash.Sum64(key) }

// Tag returns a key's {hash tag}, or else the whole key.
func Tag(key []byte) []byte {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if n := bytes.IndexByte(key[open+1:], '}'); n > 0 {
			return key[open+1 : open+1+n]
		}
	}
	return key
}

// Slot returns the Redis Cluster slot of key, which is that of its Tag.
func Slot(key []byte) int { return int(crc16(Tag(key)) % Slots) }

// crc16 is CRC-16/XMODEM, which Redis Cluster specifies. It takes eight bytes at a time, and needs
// no table, which a node that has just woken would have to fetch from memory.
func crc16(key []byte) uint64 {
	odd := len(key) % 8 // leading zeros change nothing, so those bytes go first
	var word uint64
	if len(key) >= 8 {
		word = binary.BigEndian.Uint64(key) >> (64 - 8*odd)
	} else {
		for _, b := range key {
			word = word<<8 | uint64(b)
		}
	}
	crc := remainder(word)
	for key = key[odd:]; len(key) >= 8; key = key[8:] {
		crc = remainder(crc<<48 ^ binary.BigEndian.Uint64(key))
	}
	return crc
}

// remainder returns that of q·x^16 by x^16 + x^12 + x^5 + 1. With a for shifts by 4, 11 and 16 added
// up, the quotient is q/(1+a). In 64 bits that is q(1+a)(1+a^2)(1+a^4)(1+a^8).
func remainder(q uint64) uint64 {
	q ^= q>>4 ^ q>>11 ^ q>>16
	q ^= q>>8 ^ q>>22 ^ q>>32
	q ^= q>>16 ^ q>>44
	q ^= q >> 32
	return (q ^ q<<5 ^ q<<12) % (1 << 16)
}

// ShardOf returns the shard that holds key in a cluster of so many shards.
func ShardOf(key []byte, shards int) Shard { return Shard(Slot(key) * shards / Slots) }

// SlotRange returns the first and last slot of s.
func (s Shard) SlotRange(shards int) (first, last int) {
	start := func(s int) int { return (s*Slots + shards - 1) / shards }
	return start(int(s)), start(int(s)+1) - 1
}
