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

// A header is its base (8 bytes) and its high bits (4). With recovered set among those, its restart (8) and era (8) follow.
const recovered = 1 << highBits

func (h *header) append(b []byte) []byte {
	b = le.AppendUint64(b, uint64(h.base))
	if h.restart|h.era == 0 {
		return le.AppendUint32(b, h.high)
	}
	return le.AppendUint64(le.AppendUint64(le.AppendUint32(b, h.high|recovered), uint64(h.restart)), uint64(h.era))
}

// parse returns the frame's items.
func (h *header) parse(b []byte) (items []byte, ok bool) {
	if len(b) < 12 {
		return nil, false
	}
	*h = header{base: timeAt(b), terms: terms{high: le.Uint32(b[8:])}}
	if h.high&recovered == 0 {
		return b[12:], sound(h.base)
	} else if len(b) < 28 {
		return nil, false
	}
	h.terms = terms{h.high &^ recovered, timeAt(b[12:]), timeAt(b[20:])}
	return b[28:], sound(h.base) && sound(h.restart) && sound(h.era)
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

func (h *header) appendVector(b []byte, v *stamp.Vector) []byte {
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
	if *v = (stamp.Vector{}); len(b) == 0 {
		return nil, false
	}
	n, width := int(b[0]&^wide), 4<<(b[0]>>7)
	if b = b[1:]; n > len(v) || len(b) < n*width {
		return nil, false
	}
	var odd stamp.Time
	for r := range v[:n] {
		if width == 8 {
			v[r] = timeAt(b[8*r:])
		} else if d := int32(le.Uint32(b[4*r:])); d != zeroTime {
			v[r] = h.base + stamp.Time(d)
		}
		odd |= v[r] | (stamp.Never - v[r])
	}
	return b[n*width:], odd >= 0
}

// cutTime reads a time of 8 bytes.
func cutTime(b []byte, t *stamp.Time) (rest []byte, ok bool) {
	if len(b) < 8 {
		return nil, false
	}
	*t = timeAt(b)
	return b[8:], sound(*t)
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
// Manner (1). The rest is Now (8), the cut, and then as the Manner says a token's cut, an Own and a Loader.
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
	b = h.appendVector(le.AppendUint64(b, uint64(a.view.now)), &a.view.cut)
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
	b, ok := cutTime(a[askHeadBytes:askHeadBytes+int(a[6])], &req.Now)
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

// An answer is its ID (4 bytes), the size of all that follows its head (2), its facts (1) and type (1). Then
// come the past, as a vector, Now and the expiry if its facts say so (8 each), and the value.
const answerHeadBytes = 8

// The first facts are as in a wire.Value.
const (
	found = 1 << iota
	packed
	written
	sought
	hint
	// held is no answer. It says that the replica has taken the item as a request.
	held
	hasNow
	expires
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
	v, start := &m.Values[0], len(b)
	facts := fact(v.Found, found) | fact(v.Packed, packed) | fact(v.Written, written) | fact(v.Sought, sought) | fact(v.Hint, hint)
	if b = le.AppendUint64(b, uint64(uint32(m.ID))|uint64(v.Type)<<56); known.Covers(&m.Past) {
		b = append(b, 0)
	} else {
		b = h.appendVector(b, &m.Past)
	}
	if m.Now > known.Max() && m.Now > m.Past.Max() {
		b, facts = le.AppendUint64(b, uint64(m.Now)), facts|hasNow
	}
	if v.Expires != 0 {
		b, facts = le.AppendUint64(b, uint64(v.Expires)), facts|expires
	}
	b = append(b, v.Bytes...)
	le.PutUint16(b[start+4:], uint16(len(b)-start-answerHeadBytes))
	b[start+6] = facts
	return b
}

func appendHeld(b []byte, id uint64) []byte {
	return append(le.AppendUint64(b, uint64(uint32(id))|1<<32|held<<48), 0)
}

// rawAnswer is a whole one, as cutAnswer found it.
type rawAnswer []byte

func cutAnswer(items []byte) (_ rawAnswer, rest []byte, ok bool) {
	if len(items) < answerHeadBytes {
		return nil, nil, false
	}
	end := answerHeadBytes + int(le.Uint16(items[4:]))
	if end > len(items) {
		return nil, nil, false
	}
	return items[:end:end], items[end:], true
}

func (a rawAnswer) id() uint32 { return le.Uint32(a) }

// parseAnswer sets every field that an answer can have. The others of m and its one value must be zero.
func (h *header) parseAnswer(a rawAnswer, m *wire.Reply) bool {
	facts, v := a[6], &m.Values[0]
	m.ID, m.Outcome, m.Restart, m.Now = h.requestID(a.id()), wire.OK, h.restart, 0
	if facts&held != 0 {
		m.Outcome = wire.Held
	}
	v.Found, v.Packed, v.Written, v.Sought, v.Hint = facts&found != 0, facts&packed != 0, facts&written != 0, facts&sought != 0, facts&hint != 0
	b, ok := h.vector(a[answerHeadBytes:], &m.Past)
	if ok && facts&hasNow != 0 {
		b, ok = cutTime(b, &m.Now)
	}
	if v.Expires = 0; ok && facts&expires != 0 {
		b, ok = cutTime(b, &v.Expires)
	}
	v.Type, v.Bytes = table.Type(a[7]), b
	return ok && v.Type < table.Types
}

// Spell yields the requests or replies that a frame stands for, but for any that is malformed. Each
// is good until the next. It is for traces.
func Spell(m *wire.Usual, yield func(keyspace.Shard, wire.Message)) {
	var h header
	req, reply := new(request), &wire.Reply{Values: make([]wire.Value, 1)}
	for items, ok := h.parse(m.Frame); ok && len(items) > 0; {
		var raw rawAsk
		if m.Answers {
			var answer rawAnswer
			if answer, items, ok = cutAnswer(items); ok && h.parseAnswer(answer, reply) {
				yield(0, reply)
			}
		} else if raw, items, ok = cutAsk(items); ok && h.parseAsk(raw, req) {
			yield(raw.shard(), &req.Request)
		}
	}
}
