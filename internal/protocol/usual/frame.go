package usual

import (
	"encoding/binary"
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// A frame is a header and then items: all asks, or all answers.

var le = binary.LittleEndian

// An item's ID is its call's number and then its key's. A frame's header has the high bits,
// which its items share. As a request's ID, it has between the two halves a bit that no other has.
const (
	lowBits  = 32
	itemBit  = 1 << lowBits
	highBits = 31
)

func requestID(item uint64) uint64 { return item>>lowBits<<(lowBits+1) | itemBit | item%itemBit }

// IsItem reports whether the ID of a request or a reply is that of an item.
func IsItem(id uint64) bool { return id&itemBit != 0 }

// CallOf returns the number of such an ID's call, and which of its keys the item is.
func CallOf(id uint64) (number uint64, key int) {
	item := id>>(lowBits+1)<<lowBits | id%itemBit
	return item >> keyBits, int(item % MaxKeys)
}

// terms are what the items of a frame have in common.
type terms struct {
	high         uint32
	restart, era stamp.Time
}

type header struct {
	// base is what times are written relative to.
	base stamp.Time
	terms
}

// A header is its base (8 bytes), its high bits (4), and then its restart and era as vectors of one time.
func (h *header) append(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint64(b, uint64(h.base)), h.high)
	return h.appendTime(h.appendTime(b, h.restart), h.era)
}

// parse returns the frame's items.
func (h *header) parse(b []byte) (items []byte, ok bool) {
	if len(b) < 12 {
		return nil, false
	}
	h.base, h.high = timeAt(b), le.Uint32(b[8:])
	if b, ok = h.time(b[12:], &h.restart); ok {
		b, ok = h.time(b, &h.era)
	}
	return b, ok && sound(h.base) && h.high < 1<<highBits
}

func (h *header) requestID(low uint32) uint64 {
	return requestID(uint64(h.high)<<lowBits | uint64(low))
}

func timeAt(b []byte) stamp.Time { return stamp.Time(le.Uint64(b)) }

func sound(t stamp.Time) bool { return uint64(t) <= uint64(stamp.Never) }

// A vector is a byte that counts its times, and then those. They take 4 bytes and are relative
// to the base, unless that byte says wide.
const (
	wide     = 1 << 7
	zeroTime = math.MinInt32
)

func (h *header) appendVector(b []byte, v *stamp.Vector) []byte { return h.appendTimes(b, v[:]) }

func (h *header) appendTime(b []byte, t stamp.Time) []byte { return h.appendTimes(b, []stamp.Time{t}) }

func (h *header) appendTimes(b []byte, v []stamp.Time) []byte {
	n := len(v)
	for n > 0 && v[n-1] == 0 {
		n--
	}
	start := len(b)
	b = append(b, byte(n))
	for _, t := range v[:n] {
		d := t - h.base
		if t == 0 {
			d = zeroTime
		} else if d <= zeroTime || d > math.MaxInt32 {
			return appendWide(b[:start], v[:n])
		}
		b = le.AppendUint32(b, uint32(d))
	}
	return b
}

func appendWide(b []byte, times []stamp.Time) []byte {
	b = append(b, wide|byte(len(times)))
	for _, t := range times {
		b = le.AppendUint64(b, uint64(t))
	}
	return b
}

// vector reads one, and returns what follows it.
func (h *header) vector(b []byte, v *stamp.Vector) (rest []byte, ok bool) {
	*v = stamp.Vector{}
	return h.times(b, v[:])
}

func (h *header) time(b []byte, t *stamp.Time) (rest []byte, ok bool) {
	var one [1]stamp.Time
	rest, ok = h.times(b, one[:])
	*t = one[0]
	return rest, ok
}

// vectorBytes returns the size of the vector that begins with this byte.
func vectorBytes(first byte) int { return 1 + int(first&^wide)*4<<(first>>7) }

// times reads a vector into v, which is all zero.
func (h *header) times(b []byte, v []stamp.Time) (rest []byte, ok bool) {
	if len(b) == 0 {
		return nil, false
	}
	n, width := int(b[0]&^wide), 4
	if b[0]&wide != 0 {
		width = 8
	}
	if b = b[1:]; n > len(v) || len(b) < n*width {
		return nil, false
	}
	ok = true
	for r := range v[:n] {
		if width == 8 {
			v[r] = timeAt(b[8*r:])
		} else if d := int32(le.Uint32(b[4*r:])); d != zeroTime {
			v[r] = h.base + stamp.Time(d)
		}
		ok = ok && sound(v[r])
	}
	return b[n*width:], ok
}

// Manner says how a Call reads its keys.
type Manner uint8

// Without Snapshot or Fresh, each key is asked for by a wire.Read.
const (
	// Snapshot and Fresh are those verbs. The values of either are of one snapshot.
	Snapshot Manner = 1 << iota
	Fresh
	// ReadsThrough and OnlyRows are as in wire.ReadArgs.
	ReadsThrough
	OnlyRows
	// Loads gives it a wire.LoadOptions, with the Call's Loader and with Absences.
	Loads
	Absences
	// ownWrite says that an ask has a wire.Own.
	ownWrite
	// shared says that it is a Crowd's.
	shared
)

// Verb returns that of its requests.
func (m Manner) Verb() wire.Verb {
	switch {
	case m&Snapshot != 0:
		return wire.Snapshot
	case m&Fresh != 0:
		return wire.Fresh
	}
	return wire.Read
}

// An ask is its head, the rest of its request, and its key. The head is the ID (4 bytes), the
// shard (2), the sizes of the rest (1) and of the key (1), MaxValue (3), Visited (1) and the
// Manner (1). The rest is Now, the cut, and then as the Manner says a token's cut, an Own and a Loader.
const askHeadBytes = 13

// ask is what one is made from.
type ask struct {
	id       uint32
	shard    keyspace.Shard
	manner   Manner
	visited  uint8
	maxValue int
	view     *view
	tokenCut *stamp.Vector
	own      wire.Own
	loader   uint64
}

func (h *header) appendAsk(b []byte, a *ask, key []byte) []byte {
	start, manner := len(b), a.manner
	if a.own.Log != 0 {
		manner |= ownWrite
	}
	b = le.AppendUint64(b, uint64(a.id)|uint64(a.shard)<<32|uint64(len(key))<<56)
	b = append(le.AppendUint32(b, uint32(min(a.maxValue, keyspace.MaxValueBytes))|uint32(a.visited)<<24), byte(manner))
	b = h.appendVector(h.appendTime(b, a.view.now), &a.view.cut)
	if manner&(Snapshot|shared) != 0 {
		b = h.appendVector(b, a.tokenCut)
	}
	if manner&ownWrite != 0 {
		b = le.AppendUint64(append(b, a.own.Log), uint64(a.own.Before))
	}
	if manner&Loads != 0 {
		b = le.AppendUint64(b, a.loader)
	}
	b[start+6] = byte(len(b) - start - askHeadBytes)
	return append(b, key...)
}

// rawAsk is a whole one, as cutAsk found it.
type rawAsk []byte

func cutAsk(items []byte) (_ rawAsk, rest []byte, ok bool) {
	if len(items) < askHeadBytes {
		return nil, nil, false
	}
	end := askHeadBytes + int(items[6]) + int(items[7])
	if end > len(items) {
		return nil, nil, false
	}
	return items[:end:end], items[end:], true
}

func (a rawAsk) id() uint32            { return le.Uint32(a) }
func (a rawAsk) shard() keyspace.Shard { return keyspace.Shard(le.Uint16(a[4:])) }
func (a rawAsk) key() []byte           { return a[askHeadBytes+int(a[6]):] }

// request is the room for the wire.Request that an ask stands for.
type request struct {
	wire.Request
	key  [1][]byte
	load wire.LoadOptions
}

// parseAsk sets every field that an ask can have. The others of req must be zero.
func (h *header) parseAsk(a rawAsk, req *request) bool {
	manner, read := Manner(a[12]), &req.Read
	req.ID, req.Verb, req.Visited = h.requestID(le.Uint32(a)), manner.Verb(), a[11]
	req.Era, req.Restart, req.key[0], req.Keys = h.era, h.restart, a.key(), req.key[:]
	read.MaxValue, read.Own, read.Load, read.Guessed = int(le.Uint32(a[8:])%(1<<24)), wire.Own{}, nil, 0
	read.ReadsThrough, read.OnlyRows, read.ExactAfter = manner&ReadsThrough != 0, manner&OnlyRows != 0, stamp.Never
	b, ok := h.time(a[askHeadBytes:askHeadBytes+int(a[6])], &req.Now)
	if ok {
		b, ok = h.vector(b, &req.Cut)
	}
	if read.Shared = manner&shared != 0; ok && manner&(Snapshot|shared) != 0 {
		b, ok = h.vector(b, &read.TokenCut)
	}
	if ok && manner&ownWrite != 0 {
		if ok = len(b) >= 9 && b[0] <= topology.Replicas+1 && sound(timeAt(b[1:])); ok {
			read.Own, b = wire.Own{Log: b[0], Before: timeAt(b[1:])}, b[9:]
		}
	}
	if ok && manner&Loads != 0 {
		if ok = len(b) >= 8; ok {
			req.load.Loader, req.load.Absences = le.Uint64(b), manner&Absences != 0
			read.Load, b = &req.load, b[8:]
		}
	}
	return ok && len(b) == 0 && read.MaxValue <= keyspace.MaxValueBytes
}

// An answer is its ID (4 bytes), the value's size (2), its facts (1) and type (1), three vectors, and the
// value. Those have the past, Now and the expiry.
const answerHeadBytes = 8

// The facts are as in a wire.Value.
const (
	found = 1 << iota
	packed
	written
	sought
	hint
	// held is no answer. It says that the replica has taken the item as a request.
	held
)

func fact(is bool, bit byte) byte {
	if is {
		return bit
	}
	return 0
}

// fits reports whether an answer can say all that a reply of the read rule does.
func fits(m *wire.Reply) bool {
	return simple(m) && m.Values[0].Withheld == 0 && len(m.Values[0].Bytes) <= maxValueBytes
}

// simple reports whether a reply is all that its key needs.
func simple(m *wire.Reply) bool {
	return m.Outcome == wire.OK && len(m.Values) == 1 && len(m.Marks) == 0 && m.Miss == nil
}

// appendAnswer leaves out the times that the asker's token has already, whose cut is known.
func (h *header) appendAnswer(b []byte, m *wire.Reply, known *stamp.Vector) []byte {
	v := &m.Values[0]
	facts := fact(v.Found, found) | fact(v.Packed, packed) | fact(v.Written, written) | fact(v.Sought, sought) | fact(v.Hint, hint)
	b = le.AppendUint64(b, uint64(uint32(m.ID))|uint64(len(v.Bytes))<<32|uint64(facts)<<48|uint64(v.Type)<<56)
	if known.Covers(&m.Past) {
		b = append(b, 0)
	} else {
		b = h.appendVector(b, &m.Past)
	}
	now := m.Now
	if now <= max(known.Max(), m.Past.Max()) {
		now = 0
	}
	return append(h.appendTime(h.appendTime(b, now), v.Expires), v.Bytes...)
}

func appendHeld(b []byte, id uint64) []byte {
	return append(le.AppendUint64(b, uint64(uint32(id))|held<<48), 0, 0, 0)
}

// skimAnswer returns the ID and the value's size of the first of some answers.
func skimAnswer(items []byte) (id uint32, size int, rest []byte, ok bool) {
	end := answerHeadBytes
	for range 3 {
		if end >= len(items) {
			return 0, 0, nil, false
		}
		end += vectorBytes(items[end])
	}
	if size = int(le.Uint16(items[4:])); end+size > len(items) {
		return 0, 0, nil, false
	}
	return le.Uint32(items), size, items[end+size:], true
}

// parseAnswer sets every field that an answer can have. The others of m and its one value must be zero.
func (h *header) parseAnswer(items []byte, m *wire.Reply) (rest []byte, ok bool) {
	if len(items) < answerHeadBytes {
		return nil, false
	}
	size, facts, v := int(le.Uint16(items[4:])), items[6], &m.Values[0]
	m.ID, m.Outcome, m.Restart = h.requestID(le.Uint32(items)), wire.OK, h.restart
	if facts&held != 0 {
		m.Outcome = wire.Held
	}
	v.Found, v.Packed, v.Written, v.Sought, v.Hint = facts&found != 0, facts&packed != 0, facts&written != 0, facts&sought != 0, facts&hint != 0
	if rest, ok = h.vector(items[answerHeadBytes:], &m.Past); ok {
		rest, ok = h.time(rest, &m.Now)
	}
	if ok {
		rest, ok = h.time(rest, &v.Expires)
	}
	if v.Type = table.Type(items[7]); !ok || size > len(rest) || v.Type >= table.Types {
		return nil, false
	}
	v.Bytes = rest[:size:size]
	return rest[size:], true
}

// Spell yields the requests or replies that a frame stands for, up to any that is malformed. Each
// is good until the next. It is for traces.
func Spell(m *wire.Usual, yield func(keyspace.Shard, wire.Message)) {
	var h header
	req, reply := new(request), &wire.Reply{Values: make([]wire.Value, 1)}
	for items, ok := h.parse(m.Frame); ok && len(items) > 0; {
		var raw rawAsk
		if m.Answers {
			if items, ok = h.parseAnswer(items, reply); ok {
				yield(0, reply)
			}
		} else if raw, items, ok = cutAsk(items); ok && h.parseAsk(raw, req) {
			yield(raw.shard(), &req.Request)
		}
	}
}
