package mvcc

import (
	"encoding/binary"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Raw is an entry as one run of bytes, the same in a message, a log, a journal and a store. It has:
//
//   - a head of fixed layout;
//   - the version's time, and the Deps up to the last region that has any;
//   - the expiry, if there is one;
//   - the key and the value;
//   - the history, if there is one, and then its size in two bytes.
//
// Each write crosses the network 17 times, so those times take three bytes each, as distances from
// From. If one does not fit, the entry is wide, and has them all in eight.
type Raw []byte

// The places in the head. Numbers are little-endian.
const (
	atKind, atBits, atLog = 0, 1, 2
	atSize, atKeyBytes    = 3, 6
	atSeq, atFrom, atSafe = 8, 16, 24
	atRand                = 32
	headBytes             = 40

	// longestHead is the most that comes before the key.
	longestHead = headBytes + 8*(1+stamp.MaxRegions+1)
)

const (
	// The kind has the record's Flags, its Type above them, and then these two.
	typeShift, typeMask       = 2, 1<<4 - 1
	hasHistory, isRare  uint8 = 1 << 6, 1 << 7

	// The bits have these four, and above them the number of the Deps. hasExpiry is also the expiry's size.
	isWide, isPacked, isHomebound, hasExpiry uint8 = 1 << 0, 1 << 1, 1 << 2, 8
	regionsShift                                   = 4

	// The Coordinator lies below the Origin.
	originShift = 2

	// A narrow time is its distance below From, or zero for a region that has none. A version
	// may lie on either side, so its distance is from versionLead above From.
	narrowBytes, narrowTimes = 3, 1 << 24
	versionLead              = narrowTimes / 2

	_ = uint(1<<24 - 1 - (longestHead + keyspace.MaxKeyBytes + keyspace.MaxRecordBytes + table.MaxHistoryBytes + 2)) // the size fits
)

var le = binary.LittleEndian

// rare reports whether an entry needs more care than its Flags and Type say.
func rare(key []byte, historyBytes int, coordinator uint8) bool {
	return historyBytes > 0 || coordinator == 0 || keyspace.Reserved(key)
}

// RawBytes returns the most that AppendRaw adds for e.
func RawBytes(e *Entry) int {
	return longestHead + len(e.Key) + len(e.Value) + len(e.History) + 2
}

// AppendRaw appends e to dst as a Raw.
func AppendRaw(dst []byte, e *Entry) []byte {
	if len(e.Key) > keyspace.MaxKeyBytes || len(e.Value) > keyspace.MaxRecordBytes || len(e.History) > table.MaxHistoryBytes {
		panic("mvcc: an entry that no reader would take") // before it spoils a journal
	}
	var head [longestHead]byte
	kind, bits, regions := e.Flags|uint8(e.Type)<<typeShift, uint8(0), len(e.Deps)
	for regions > 0 && e.Deps[regions-1] == 0 {
		regions--
	}
	farthest := uint64(e.From + versionLead - e.Version.Time)
	le.PutUint32(head[headBytes:], uint32(farthest))
	for r, t := range e.Deps[:regions] {
		var below uint32
		if t != 0 {
			below, farthest = uint32(e.From-t), farthest|uint64(e.From-t)|uint64(e.From-t-1)
		}
		le.PutUint32(head[headBytes+narrowBytes*(1+r):], below)
	}
	if farthest >= narrowTimes {
		bits |= isWide
		le.PutUint64(head[headBytes:], uint64(e.Version.Time))
		for r, t := range e.Deps[:regions] {
			le.PutUint64(head[headBytes+8*(1+r):], uint64(t))
		}
	}
	bits |= uint8(regions)<<regionsShift | bitIf(e.Packed, isPacked) | bitIf(e.Homebound, isHomebound) | bitIf(e.Expires != 0, hasExpiry)
	kind |= bitIf(len(e.History) > 0, hasHistory) | bitIf(rare(e.Key, len(e.History), e.Coordinator), isRare)
	head[atKind], head[atBits], head[atLog] = kind, bits, uint8(e.Origin)<<originShift|e.Coordinator
	keyAt := Raw(head[:]).keyAt()
	if e.Expires != 0 {
		le.PutUint64(head[keyAt-8:], uint64(e.Expires))
	}
	le.PutUint32(head[atSize:], uint32(keyAt+len(e.Key)+len(e.Value)+len(e.History)+2*min(len(e.History), 1)))
	le.PutUint16(head[atKeyBytes:], uint16(len(e.Key)))
	le.PutUint64(head[atSeq:], e.Seq)
	le.PutUint64(head[atFrom:], uint64(e.From))
	le.PutUint64(head[atSafe:], uint64(e.Safe))
	le.PutUint64(head[atRand:], e.Version.Rand)
	dst = append(append(append(dst, head[:keyAt]...), e.Key...), e.Value...)
	if len(e.History) > 0 {
		dst = le.AppendUint16(append(dst, e.History...), uint16(len(e.History)))
	}
	return dst
}

func bitIf(set bool, bit uint8) uint8 {
	if set {
		return bit
	}
	return 0
}

// narrow returns the number in the three bytes from at, which must not be the first.
func narrow(data []byte, at int) stamp.Time { return stamp.Time(le.Uint32(data[at-1:]) >> 8) }

// FirstRaw returns the entry at the start of data, which AppendRaw has made or CutRaw has passed.
func FirstRaw(data []byte) Raw {
	size := narrow(data, atSize)
	return data[:size:size]
}

// CutRaw is FirstRaw for bytes from outside. It reports false unless they begin with a sound entry.
func CutRaw(data []byte) (r Raw, rest []byte, ok bool) {
	if len(data) < headBytes {
		return nil, nil, false
	}
	size := int(narrow(data, atSize))
	if r = data; size > len(data) || r.regions() > stamp.MaxRegions || size < r.valueAt() {
		return nil, nil, false
	}
	r = data[:size:size]
	valueBytes, keyBytes := r.valueEnd()-r.valueAt(), len(r.Key())
	if valueBytes < 0 || valueBytes > keyspace.MaxRecordBytes || keyBytes > keyspace.MaxKeyBytes || r.recordType() >= table.Types || r.Origin() >= stamp.MaxRegions ||
		r[atKind]&isRare != 0 != rare(r.Key(), r.historyBytes(), r.Coordinator()) || r[atKind]&hasHistory != 0 && r.historyBytes() == 0 || !r.soundTimes() {
		return nil, nil, false
	}
	return r, data[size:], true
}

// soundTimes reports whether each time lies between zero and stamp.Never.
func (r Raw) soundTimes() bool {
	latest := max(le.Uint64(r[atFrom:]), le.Uint64(r[atSafe:]), uint64(r.Version().Time), uint64(r.Expires()))
	if r[atBits]&isWide != 0 || r.From() < narrowTimes {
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

func (r Raw) recordType() table.Type { return table.Type(r[atKind] >> typeShift & typeMask) }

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
func (r Raw) Expect() { prefetch.Slice(r[:min(len(r), warmRawBytes)]) }

// ExpectStamps fetches its Seq, From and Safe.
func (r Raw) ExpectStamps() { prefetch.Slice(r[atSeq:atRand]) }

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
	if r[atBits]&isWide != 0 {
		return stamp.Version{Time: stamp.Time(le.Uint64(r[headBytes:])), Rand: le.Uint64(r[atRand:])}
	}
	return stamp.Version{Time: r.From() + versionLead - narrow(r, headBytes), Rand: le.Uint64(r[atRand:])}
}

// Expires returns the Record's.
func (r Raw) Expires() stamp.Time {
	// Without a branch, since entries with and without one come mixed.
	return stamp.Time(le.Uint64(r[r.keyAt()-8:])) & -stamp.Time(r[atBits]&hasExpiry/hasExpiry)
}

func (r Raw) regions() int { return int(r[atBits] >> regionsShift) }

// Deps fills in the Entry's.
func (r Raw) Deps(deps *stamp.Vector) {
	*deps = stamp.Vector{}
	from := r.From()
	for i := range deps[:r.regions()] {
		if r[atBits]&isWide != 0 {
			deps[i] = stamp.Time(le.Uint64(r[headBytes+8*(1+i):]))
		} else if below := narrow(r, headBytes+narrowBytes*(1+i)); below != 0 {
			deps[i] = from - below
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
	from := r.From()
	for i, t := range times[:r.regions()] {
		if below := narrow(r, headBytes+narrowBytes*(1+i)); from-below > t && below != 0 {
			return false
		}
	}
	return true
}

func (r Raw) keyAt() int {
	bits := r[atBits]
	return headBytes + (1+r.regions())*int(narrowBytes+(8-narrowBytes)*(bits&isWide)) + int(bits&hasExpiry)
}

func (r Raw) valueAt() int { return r.keyAt() + int(le.Uint16(r[atKeyBytes:])) }

func (r Raw) historyBytes() int {
	if r[atKind]&hasHistory == 0 {
		return 0
	}
	return int(le.Uint16(r[len(r)-2:]))
}

func (r Raw) valueEnd() int {
	return len(r) - r.historyBytes() - int(r[atKind]&hasHistory/(hasHistory/2))
}

// Key returns the Entry's.
func (r Raw) Key() []byte {
	end := r.valueAt()
	return r[r.keyAt():end:end]
}

// Value returns the Record's.
func (r Raw) Value() []byte {
	end := r.valueEnd()
	return r[r.valueAt():end:end]
}

// Bytes returns the Entry's. It is the same in either form, since a store may turn one into the other.
func (r Raw) Bytes() int64 { return int64(entryBytes + r.valueEnd() + r.historyBytes() - r.keyAt()) }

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
	keyAt, valueAt, end := r.keyAt(), r.valueAt(), r.valueEnd()
	record.Version = r.Version()
	record.Expires, record.Flags, record.Packed, record.Type = r.Expires(), r.Flags(), r.Packed(), r.recordType()
	if record.Value, record.History = r[valueAt:end:end], nil; end < len(r) {
		record.History = r[end : len(r)-2 : len(r)-2]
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
