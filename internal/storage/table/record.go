package table

import (
	"encoding/binary"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Record is what a Table holds for a key.
type Record struct {
	Version stamp.Version
	Expires stamp.Time // zero for never, which takes no room
	Flags   uint8      // the caller's own
	Value   []byte
}

// block is a stored record: a word that describes it, the version in two
// words, the key, the value, and the expiry if there is one. The expiry comes
// last so that adding it in place moves nothing.
type block []byte

const (
	headerBytes = 24
	expiryBytes = 8

	// The first word, above the slab.OwnerID.
	keyShift   = 16
	keyMask    = 1<<13 - 1
	valueShift = 29
	valueMask  = 1<<23 - 1
	flagsShift = 52
	hasExpiry  = 1 << 60
)

func blockBytes(key []byte, r *Record) int {
	if len(key) > keyspace.MaxKeyBytes || len(r.Value) > keyspace.MaxValueBytes {
		panic("table: key or value above the keyspace's limits")
	}
	size := headerBytes + len(key) + len(r.Value)
	if r.Expires != 0 {
		size += expiryBytes
	}
	return size
}

func (b block) word(at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }

func (b block) keyEnd() int { return headerBytes + int(b.word(0)>>keyShift&keyMask) }

func (b block) valueEnd() int { return b.keyEnd() + int(b.word(0)>>valueShift&valueMask) }

func (b block) key() []byte {
	end := b.keyEnd()
	return b[headerBytes:end:end]
}

func (b block) size() int {
	if b.word(0)&hasExpiry != 0 {
		return b.valueEnd() + expiryBytes
	}
	return b.valueEnd()
}

// read fills in a zero Record.
func (b block) read(r *Record) {
	first, end := b.word(0), b.valueEnd()
	r.Version = stamp.Version{Time: stamp.Time(b.word(8)), Rand: b.word(16)}
	r.Flags = uint8(first >> flagsShift)
	r.Value = b[b.keyEnd():end:end]
	if first&hasExpiry != 0 {
		r.Expires = stamp.Time(b.word(end))
	}
}

func (b block) write(owner slab.OwnerID, key []byte, r *Record) {
	first := uint64(owner) | uint64(len(key))<<keyShift | uint64(len(r.Value))<<valueShift | uint64(r.Flags)<<flagsShift
	end := headerBytes + copy(b[headerBytes:], key)
	end += copy(b[end:], r.Value)
	if r.Expires != 0 {
		first |= hasExpiry
		binary.LittleEndian.PutUint64(b[end:], uint64(r.Expires))
	}
	binary.LittleEndian.PutUint64(b, first)
	binary.LittleEndian.PutUint64(b[8:], uint64(r.Version.Time))
	binary.LittleEndian.PutUint64(b[16:], r.Version.Rand)
}
