package table

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Record is what a Table holds for a key.
type Record struct {
	Version stamp.Version
	Expires stamp.Time // zero for never, which takes no room
	Flags   uint8      // the caller's own, up to MaxFlags
	Packed  bool       // says that Value is in the form of package pack
	Type    Type
	Value   []byte
	History []byte // the caller's own, up to MaxHistoryBytes
}

// Type says what a record's value is.
type Type uint8

// All but a String are decided: only their key's home may derive another record from them.
const (
	String Type = iota
	DecidedString
	Hash
	Set
	SortedSet
	List
	// Types is how many there are.
	Types
)

// The limits of a Record's fields.
const (
	MaxFlags        = 1<<2 - 1
	MaxHistoryBytes = 1<<16 - 1
)

// block is a stored record: a word that describes it, the version in two
// words, the key, the value, the expiry if there is one, and the history. The
// last two follow the value so that changing them in place moves nothing.
type block []byte

const (
	headerBytes = 24
	expiryBytes = 8

	// The first word, above the slab.OwnerID.
	keyShift     = 16
	keyMask      = 1<<13 - 1
	valueShift   = 29
	valueMask    = 1<<23 - 1
	flagsShift   = 52
	isPacked     = 1 << 54
	hasExpiry    = 1 << 55
	historyShift = 56
	// longHistory in place of a history's size says that longBytes before it have that, and the Type.
	longHistory = 1<<8 - 1
	longBytes   = 3
)

// Size returns the bytes that a key and its record take when stored.
func Size(key []byte, r *Record) int {
	if len(key) > keyspace.MaxKeyBytes || len(r.Value) > keyspace.MaxRecordBytes || len(r.History) > MaxHistoryBytes {
		panic("table: a key, value or history is above its limit")
	}
	size := headerBytes + len(key) + len(r.Value) + len(r.History)
	if r.Expires != 0 {
		size += expiryBytes
	}
	if historyField(r) == longHistory {
		size += longBytes
	}
	return size
}

func historyField(r *Record) uint64 {
	if r.Type != String {
		return longHistory
	}
	return uint64(min(len(r.History), longHistory))
}

// Append appends the stored form of a key and its record to dst.
func Append(dst, key []byte, r *Record) []byte {
	start := len(dst)
	size := Size(key, r)
	dst = slices.Grow(dst, size)[:start+size]
	block(dst[start:]).write(0, key, r)
	return dst
}

// First returns the first record that Append put in data, which it aliases.
func First(data []byte) (key []byte, r Record) {
	block(data).read(&r)
	return block(data).key(), r
}

// Records yields each record of data, as First does.
func Records(data []byte) iter.Seq2[[]byte, Record] {
	return func(yield func([]byte, Record) bool) {
		for len(data) > 0 && yield(First(data)) {
			data = data[block(data).size():]
		}
	}
}

// Footprint returns about the memory that a key and its record take in a Table.
func Footprint(key []byte, r *Record) int { return Size(key, r) + slotBytes*100/newLoad }

func (b block) word(at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }

func (b block) keyEnd() int { return headerBytes + int(b.word(0)>>keyShift&keyMask) }

func (b block) valueEnd() int { return b.keyEnd() + int(b.word(0)>>valueShift&valueMask) }

func (b block) key() []byte {
	end := b.keyEnd()
	return b[headerBytes:end:end]
}

// history returns where the history starts and ends, given where the value ends.
func (b block) history(valueEnd int) (start, end int) {
	start, size := valueEnd, int(b.word(0)>>historyShift)
	if b.word(0)&hasExpiry != 0 {
		start += expiryBytes
	}
	if size == longHistory {
		start, size = start+longBytes, int(binary.LittleEndian.Uint16(b[start:]))
	}
	return start, start + size
}

func (b block) size() int {
	_, end := b.history(b.valueEnd())
	return end
}

// read fills in a zero Record.
func (b block) read(r *Record) {
	first, end := b.word(0), b.valueEnd()
	r.Version = stamp.Version{Time: stamp.Time(b.word(8)), Rand: b.word(16)}
	r.Flags = uint8(first>>flagsShift) & MaxFlags
	r.Value, r.Packed = b[b.keyEnd():end:end], first&isPacked != 0
	if first&hasExpiry != 0 {
		r.Expires = stamp.Time(b.word(end))
	}
	start, end := b.history(end)
	if end > start {
		r.History = b[start:end:end]
	}
	if first>>historyShift == longHistory {
		r.Type = Type(b[start-1])
	}
}

func (b block) write(owner slab.OwnerID, key []byte, r *Record) {
	first := uint64(owner) | uint64(len(key))<<keyShift | uint64(len(r.Value))<<valueShift |
		uint64(r.Flags&MaxFlags)<<flagsShift | historyField(r)<<historyShift
	end := headerBytes + copy(b[headerBytes:], key)
	end += copy(b[end:], r.Value)
	if r.Packed {
		first |= isPacked
	}
	if r.Expires != 0 {
		first |= hasExpiry
		binary.LittleEndian.PutUint64(b[end:], uint64(r.Expires))
		end += expiryBytes
	}
	if first>>historyShift == longHistory {
		binary.LittleEndian.PutUint16(b[end:], uint16(len(r.History)))
		b[end+longBytes-1] = byte(r.Type)
		end += longBytes
	}
	copy(b[end:], r.History)
	binary.LittleEndian.PutUint64(b, first)
	binary.LittleEndian.PutUint64(b[8:], uint64(r.Version.Time))
	binary.LittleEndian.PutUint64(b[16:], r.Version.Rand)
}
