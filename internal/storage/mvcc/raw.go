package mvcc

import (
	"encoding/binary"
	"math"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Raw is an entry as one run of bytes, the same in a message, a log, a journal and a store. A head
// of fixed layout is followed by the Deps, the key, the value and the history.
//
// The Deps leave out the last regions that have no time. Each is given in four bytes, as its distance
// below From or as zero for none. If one does not fit, the entry is wide, and has all in eight.
type Raw []byte

// The places in the head. Numbers are little-endian.
const (
	atKind, atBits, atLog, atRegions = 0, 1, 2, 3
	atSize                           = 4
	atSeq, atFrom, atSafe            = 8, 16, 24
	atVersion, atExpires             = 32, 48
	atKeyBytes, atHistoryBytes       = 56, 58
	headBytes                        = 60
)

const (
	// The kind has the record's Flags, its Type above them, and then isRare.
	typeShift       = 2
	isRare    uint8 = 1 << 7

	// The bits. isWide is the lowest, since it doubles the size of a time.
	isWide, isPacked, isHomebound uint8 = 1 << 0, 1 << 1, 1 << 2

	// The Coordinator lies below the Origin.
	originShift = 2
)

var le = binary.LittleEndian

// rare reports whether an entry needs more care than its Flags and Type say.
func rare(key []byte, historyBytes int, coordinator uint8) bool {
	return historyBytes > 0 || coordinator == 0 || keyspace.Reserved(key)
}

// RawBytes returns the most that AppendRaw adds for e.
func RawBytes(e *Entry) int {
	return headBytes + 8*stamp.MaxRegions + len(e.Key) + len(e.Value) + len(e.History)
}

// AppendRaw appends e to dst as a Raw.
func AppendRaw(dst []byte, e *Entry) []byte {
	if len(e.Key) > keyspace.MaxKeyBytes || len(e.Value) > keyspace.MaxRecordBytes || len(e.History) > table.MaxHistoryBytes {
		panic("mvcc: an entry that no reader would take") // before it spoils a journal
	}
	var head [headBytes + 8*stamp.MaxRegions]byte
	head[atKind], head[atLog] = e.Flags|uint8(e.Type)<<typeShift, uint8(e.Origin)<<originShift|e.Coordinator
	if rare(e.Key, len(e.History), e.Coordinator) {
		head[atKind] |= isRare
	}
	if e.Packed {
		head[atBits] |= isPacked
	}
	if e.Homebound {
		head[atBits] |= isHomebound
	}
	for r, t := range &e.Deps {
		if t == 0 {
			continue
		}
		head[atRegions] = uint8(r + 1)
		le.PutUint32(head[headBytes+4*r:], uint32(e.From-t))
		if uint64(e.From-t-1) >= math.MaxUint32 {
			head[atBits] |= isWide
		}
	}
	for r := 0; head[atBits]&isWide != 0 && r < len(e.Deps); r++ {
		le.PutUint64(head[headBytes+8*r:], uint64(e.Deps[r]))
	}
	keyAt := Raw(head[:]).keyAt()
	le.PutUint32(head[atSize:], uint32(keyAt+len(e.Key)+len(e.Value)+len(e.History)))
	le.PutUint64(head[atSeq:], e.Seq)
	le.PutUint64(head[atFrom:], uint64(e.From))
	le.PutUint64(head[atSafe:], uint64(e.Safe))
	le.PutUint64(head[atVersion:], uint64(e.Version.Time))
	le.PutUint64(head[atVersion+8:], e.Version.Rand)
	le.PutUint64(head[atExpires:], uint64(e.Expires))
	le.PutUint16(head[atKeyBytes:], uint16(len(e.Key)))
	le.PutUint16(head[atHistoryBytes:], uint16(len(e.History)))
	return append(append(append(append(dst, head[:keyAt]...), e.Key...), e.Value...), e.History...)
}

// FirstRaw returns the entry at the start of data, which AppendRaw has made or CutRaw has passed.
func FirstRaw(data []byte) Raw {
	size := le.Uint32(data[atSize:])
	return data[:size:size]
}

// CutRaw is FirstRaw for bytes from outside. It reports false unless they begin with a sound entry.
func CutRaw(data []byte) (r Raw, rest []byte, ok bool) {
	if len(data) < headBytes {
		return nil, nil, false
	}
	r = data
	size, keyAt, keyBytes := int(le.Uint32(r[atSize:])), r.keyAt(), int(le.Uint16(r[atKeyBytes:]))
	valueBytes := size - keyAt - keyBytes - r.historyBytes()
	if size > len(data) || valueBytes < 0 || valueBytes > keyspace.MaxRecordBytes || keyBytes > keyspace.MaxKeyBytes ||
		r.recordType() >= table.Types || r[atBits] > isWide|isPacked|isHomebound || r.Origin() >= stamp.MaxRegions || r[atRegions] > stamp.MaxRegions ||
		r[atKind]&isRare != 0 != rare(r.Key(), r.historyBytes(), r.Coordinator()) || !r.soundTimes() {
		return nil, nil, false
	}
	return data[:size:size], data[size:], true
}

// soundTimes reports whether each time lies between zero and stamp.Never.
func (r Raw) soundTimes() bool {
	latest := max(le.Uint64(r[atFrom:]), le.Uint64(r[atSafe:]), le.Uint64(r[atVersion:]), le.Uint64(r[atExpires:]))
	if r[atBits]&isWide != 0 || r.From() <= math.MaxUint32 {
		var deps stamp.Vector
		r.Deps(&deps)
		for _, t := range &deps {
			latest = max(latest, uint64(t))
		}
	}
	return latest <= uint64(stamp.Never)
}

// Plain reports whether the entry is a client's new set or delete of a string, with no history.
// Nearly all are, and only those take the short path.
func (r Raw) Plain() bool { return r[atKind] <= Dead }

// Flags returns the Record's.
func (r Raw) Flags() uint8 { return r[atKind] & table.MaxFlags }

func (r Raw) recordType() table.Type { return table.Type(r[atKind] &^ isRare >> typeShift) }

// Packed returns the Record's.
func (r Raw) Packed() bool { return r[atBits]&isPacked != 0 }

// Homebound returns the Entry's.
func (r Raw) Homebound() bool { return r[atBits]&isHomebound != 0 }

// Origin returns the Entry's.
func (r Raw) Origin() stamp.Region { return stamp.Region(r[atLog] >> originShift) }

// Coordinator returns the Entry's.
func (r Raw) Coordinator() uint8 { return r[atLog] % (1 << originShift) }

// SetLog sets the Origin and the Coordinator of an entry that no Store has yet.
func (r Raw) SetLog(origin stamp.Region, coordinator uint8) {
	if log := uint8(origin)<<originShift | coordinator; log != r[atLog] {
		if r[atLog], r[atKind] = log, r[atKind]&^isRare; rare(r.Key(), r.historyBytes(), coordinator) {
			r[atKind] |= isRare
		}
	}
}

// Expect fetches the head of the entry, and the start of its key.
func (r Raw) Expect() { prefetch.Slice(r[:min(len(r), 2*headBytes)]) }

// Seq returns the Entry's.
func (r Raw) Seq() uint64 { return le.Uint64(r[atSeq:]) }

// From returns the Entry's.
func (r Raw) From() stamp.Time { return stamp.Time(le.Uint64(r[atFrom:])) }

// Safe returns the Entry's.
func (r Raw) Safe() stamp.Time { return stamp.Time(le.Uint64(r[atSafe:])) }

// SetSafe commits an entry that no Store has yet.
func (r Raw) SetSafe(t stamp.Time) { le.PutUint64(r[atSafe:], uint64(t)) }

// Version returns the Record's.
func (r Raw) Version() stamp.Version {
	return stamp.Version{Time: stamp.Time(le.Uint64(r[atVersion:])), Rand: le.Uint64(r[atVersion+8:])}
}

// Expires returns the Record's.
func (r Raw) Expires() stamp.Time { return stamp.Time(le.Uint64(r[atExpires:])) }

// Deps fills in the Entry's.
func (r Raw) Deps(deps *stamp.Vector) {
	*deps = stamp.Vector{}
	from, times := r.From(), r[headBytes:]
	for i := range deps[:r[atRegions]] {
		if r[atBits]&isWide != 0 {
			deps[i] = stamp.Time(le.Uint64(times[8*i:]))
		} else if below := le.Uint32(times[4*i:]); below != 0 {
			deps[i] = from - stamp.Time(below)
		}
	}
}

// Dep returns one time of the Deps.
func (r Raw) Dep(region stamp.Region) stamp.Time {
	var deps stamp.Vector
	r.Deps(&deps)
	return deps[region]
}

// within reports whether times cover the Deps.
func (r Raw) within(times *stamp.Vector) bool {
	if r[atBits]&isWide != 0 {
		var deps stamp.Vector
		r.Deps(&deps)
		return times.Covers(&deps)
	}
	from, steps := r.From(), r[headBytes:]
	for i, t := range times[:r[atRegions]] {
		if below := le.Uint32(steps[4*i:]); from-stamp.Time(below) > t && below != 0 {
			return false
		}
	}
	return true
}

func (r Raw) keyAt() int { return headBytes + 4*int(r[atRegions])<<(r[atBits]&isWide) }

func (r Raw) valueAt() int { return r.keyAt() + int(le.Uint16(r[atKeyBytes:])) }

func (r Raw) historyBytes() int { return int(le.Uint16(r[atHistoryBytes:])) }

// Key returns the Entry's.
func (r Raw) Key() []byte {
	end := r.valueAt()
	return r[r.keyAt():end:end]
}

// Value returns the Record's.
func (r Raw) Value() []byte {
	end := len(r) - r.historyBytes()
	return r[r.valueAt():end:end]
}

// Bytes returns the Entry's. It is the same in either form, since a store may turn one into the other.
func (r Raw) Bytes() int64 { return int64(entryBytes + len(r) - r.keyAt()) }

// Decode fills in e, whose key, value and history then lie in r.
func (r Raw) Decode(e *Entry) { r.decode(e, keyspace.Hash(r.Key())) }

// Entry is Decode into a new Entry.
func (r Raw) Entry() *Entry { return r.entry(keyspace.Hash(r.Key())) }

func (r Raw) entry(hash uint64) *Entry {
	e := new(Entry)
	r.decode(e, hash)
	return e
}

// read fills in a record, and returns its key.
func (r Raw) read(record *Record) (key []byte) {
	head, keyAt := r.place(), r.keyAt()
	valueAt, end := keyAt+int(le.Uint16(head[atKeyBytes:])), len(r)-r.historyBytes()
	record.Version.Time, record.Version.Rand = stamp.Time(le.Uint64(head[atVersion:])), le.Uint64(head[atVersion+8:])
	record.Expires, record.Flags, record.Packed, record.Type = r.Expires(), r.Flags(), r.Packed(), r.recordType()
	if record.Value, record.History = r[valueAt:end:end], nil; end < len(r) {
		record.History = r[end:]
	}
	return r[keyAt:valueAt:valueAt]
}

func (r Raw) log() stamp.Log { return stamp.LogOf(r.Origin(), int(r.Coordinator()-1)) }

func (r Raw) decode(e *Entry, hash uint64) {
	e.From, e.Safe, e.Seq, e.Hash = r.From(), r.Safe(), r.Seq(), hash
	e.Origin, e.Coordinator, e.Homebound, e.notes = r.Origin(), r.Coordinator(), r.Homebound(), 0
	r.Deps(&e.Deps)
	e.Key = r.read(&e.Record)
}
