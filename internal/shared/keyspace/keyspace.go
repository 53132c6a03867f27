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

// Slot returns the Redis Cluster slot of key, honouring {hash tags}.
func Slot(key []byte) int {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if n := bytes.IndexByte(key[open+1:], '}'); n > 0 {
			key = key[open+1 : open+1+n]
		}
	}
	var crc uint16
	for t := &crcTables; len(key) >= 4; key = key[4:] {
		crc = t[3][byte(crc>>8)^key[0]] ^ t[2][byte(crc)^key[1]] ^ t[1][key[2]] ^ t[0][key[3]]
	}
	for _, b := range key {
		crc = crc<<8 ^ crcTables[0][byte(crc>>8)^b]
	}
	return int(crc % Slots)
}

// ShardOf returns the shard that holds key in a cluster of so many shards.
func ShardOf(key []byte, shards int) Shard { return Shard(Slot(key) * shards / Slots) }

// SlotRange returns the first and last slot of s.
func (s Shard) SlotRange(shards int) (first, last int) {
	start := func(s int) int { return (s*Slots + shards - 1) / shards }
	return start(int(s)), start(int(s)+1) - 1
}

// crcTables are for CRC-16/XMODEM, which Redis Cluster specifies. Table n gives
// the effect of a byte that n more follow.
var crcTables = func() (tables [4][256]uint16) {
	for i := range 256 {
		crc := uint16(i) << 8
		for n := range tables {
			for range 8 {
				crc = crc<<1 ^ crc>>15*0x1021
			}
			tables[n][i] = crc
		}
	}
	return tables
}()
