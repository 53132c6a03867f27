package mvcc

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// This file has what package upgrade cannot do from outside, since it takes a decoded history.
//
// Release 6069996 logged a change of TTL that found no value as a touch: a tombstone of version zero,
// which shortened the values that its replica had evicted. Its journals still hold some, and a replay
// brings those values back. So a touch deletes them, as such a change of TTL does today.
// No conversion can do that, because a touch and its value may first meet at another replica.

// oldTouch is a key's latest touch, or zero.
type oldTouch struct {
	// made is the time of its ID. Its replica had had every write before had, which is no later.
	made, had stamp.Time
	// evicted, unless zero, is the nameOf a later version that it had had too.
	evicted uint64
}

func nameOf(v stamp.Version) uint64 { return max(uint64(v.Time)^bits.Reverse64(v.Rand), 1) }

func (t *oldTouch) merge(o oldTouch) {
	had := max(t.had, o.had)
	if cmp.Or(cmp.Compare(min(t.evicted, 1), min(o.evicted, 1)), cmp.Compare(t.made, o.made), cmp.Compare(t.evicted, o.evicted)) < 0 {
		*t = o
	}
	t.had = had
}

func (t *oldTouch) latest() stamp.Time { return max(t.made, t.had) }

// touchedAway reports whether a touch has ended the value whose history is h.
func (h *history) touchedAway(value *Record) bool {
	t := &h.touch
	if t.made == 0 || value.Flags&Filled != 0 && h.digest == noDigest { // such a fill leaves no dot
		return false
	}
	dots := h.own
	h.rows.raise(&dots)
	written := max(value.Version.Time, dots.Max(), h.miss.Through, h.retiming.at)
	return t.had > written || t.made > written && t.evicted == nameOf(value.Version)
}

// read takes what follows an itemTouch of a time, and returns the rest of data.
func (t *oldTouch) read(at stamp.Time, data []byte) []byte {
	var numbers [4]int64 // a deadline, a log, and the steps to made and had
	for i := range numbers {
		number, n := binary.Varint(data)
		if n <= 0 {
			return nil
		}
		numbers[i], data = number, data[n:]
	}
	read := oldTouch{made: stepFrom(at, numbers[2])}
	read.had = stepFrom(read.made, numbers[3])
	if len(data) > 8 && data[0] == itemTouched {
		read.evicted, data = binary.LittleEndian.Uint64(data[1:]), data[9:]
	}
	t.merge(read)
	return data
}

func (w *historyWriter) touch(t oldTouch) {
	if t.made == 0 {
		return
	}
	w.time(itemTouch, t.made)
	w.data = binary.AppendVarint(append(w.data, 0, 0, 0), int64(t.had-t.made))
	if t.evicted != 0 {
		w.data = binary.LittleEndian.AppendUint64(append(w.data, itemTouched), t.evicted)
	}
}

// MarkReleasedHint makes a hint of a set that was stored with a revision by release 6069996 or an earlier
// one. Those had no itemHint, so the key's revisions must tell. A set that gave none has counted as unrevised.
//
// That proof is lost if an unrevised fill raced the set, or its dots were forgotten. If the record is
// surely of such a release, it is then taken for a hint: that costs a load, and a value would stay for good.
func MarkReleasedHint(r *Record, surelyReleased bool) {
	if r.Flags != 0 || Decided(r) || len(r.History) == 0 || IsHint(r) {
		return
	}
	h := historyOf(r)
	made := h.own.Max()
	mayHaveGiven := len(h.revisions) > 0 && h.revisions.latest() >= made
	gaveNone := made != 0 && h.unrevised == made
	if h.revision != 0 || mayHaveGiven && !gaveNone && (surelyReleased || h.unrevised < made) {
		_, items := cutLead(r.History)
		r.History = slices.Concat(r.History[:len(r.History)-len(items)], []byte{itemHint}, items)
	}
}
