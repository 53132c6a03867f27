package mvcc

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/archive"
)

// While an import runs, a change of TTL that finds no value may be meant for one that is on its
// way. So it writes a touch, which hides nothing but has a dot and a deadline. A bulk fill ends
// by the deadline of the last touch that its probe saw. One that it did not see is its rival,
// unless the fill ends by that deadline too.
//
// So does one that finds no value at a replica which may have evicted it. The replicas that
// still have the value end it by that deadline, once the touch settles. It is no rival of a fill
// that its replica had had.

// touch has stamp.Never for no deadline, and zero or less for one that is no longer known.
// Negated, that is when the last of the touches that it stands for lapsed.
type touch struct {
	log      stamp.Log
	at       stamp.Time
	deadline stamp.Time
	// made is the time of its ID, which may be long before it was logged. Its replica had every
	// write up to had, which is no later.
	made, had stamp.Time
	// evicted names a version from after had, if its replica had had that too, and evicted it.
	evicted uint64
}

// nameOf is short, and tells a key's versions apart.
func nameOf(v stamp.Version) uint64 { return max(uint64(v.Time)^bits.Reverse64(v.Rand), 1) }

// touches has the last maxTouches, latest first, and then each log's last before those, with no known deadline.
type touches []touch

// Touch returns what is written for a change of TTL that found no value.
func Touch(id stamp.Version, expires stamp.Time) Record {
	r := Record{Flags: Dead}
	h := history{retiming: retiming{id: id}, touches: touches{{deadline: cmp.Or(expires, stamp.Never), made: id.Time}}}
	r.History = h.appendTo(nil, &r)
	return r
}

// SetEnd has a new fill outlast the touches that would not have ended it sooner.
func SetEnd(fill *Record) {
	h := historyOf(fill)
	h.ends = fill.Expires
	fill.History = h.appendTo(nil, fill)
}

// union returns the touches that cover both. It may change the elements of ts.
func (ts touches) union(others touches) touches {
	if len(others) == 0 {
		return ts
	}
	ts = append(ts, others...)
	slices.SortFunc(ts, func(a, b touch) int {
		return cmp.Or(cmp.Compare(b.at, a.at), cmp.Compare(a.log, b.log), cmp.Compare(a.deadline, b.deadline),
			cmp.Compare(a.made, b.made), cmp.Compare(a.had, b.had), cmp.Compare(a.evicted, b.evicted))
	})
	ts = slices.CompactFunc(ts, func(a, b touch) bool { return a.log == b.log && a.at == b.at })
	kept := ts[:min(len(ts), maxTouches)]
	var older stamp.Dots
	lapsed := ts[max(len(kept)-1, 0):].lapsed()
	for _, t := range ts[len(kept):] {
		if older.At(t.log) == 0 {
			older.Raise(t.log, t.at)
			kept = append(kept, touch{log: t.log, at: t.at, deadline: -lapsed, made: t.made, had: t.had})
		}
	}
	return kept
}

// last returns the latest, or a zero touch.
func (ts touches) last() touch {
	if len(ts) == 0 {
		return touch{}
	}
	return ts[0]
}

// lapsed returns the last time at which a touch ended its key before the next was made, or zero.
// That next one found nothing to change, in the other cache too.
func (ts touches) lapsed() (at stamp.Time) {
	for i := 1; i < len(ts); i++ {
		if t := ts[i]; t.deadline <= 0 {
			at = max(at, -t.deadline)
		} else if t.deadline <= ts[i-1].at {
			at = max(at, t.deadline, t.at)
		}
	}
	return at
}

// raise makes dots cover the touches.
func (ts touches) raise(dots *stamp.Dots) {
	for _, t := range ts {
		dots.Raise(t.log, t.at)
	}
}

// without drops the touches from before a time.
func (ts touches) without(before stamp.Time) touches {
	return slices.DeleteFunc(ts, func(t touch) bool { return t.at < before })
}

// outlives reports whether the fill whose history is h has a rival among ts.
func (h *history) outlives(ts touches) bool {
	ends := cmp.Or(h.ends, stamp.Never)
	return slices.ContainsFunc(ts, func(t touch) bool {
		return t.at > h.miss.saw(t.log) && t.deadline < ends-touchSlack && t.had <= h.logged()
	})
}

// logged returns a time by which the key's writes and fills were logged.
func (h *history) logged() stamp.Time {
	if h.miss.Version.Time != 0 && h.digest == noDigest {
		return stamp.Never // such a fill leaves no dot
	}
	dots := h.own
	h.rows.raise(&dots)
	return max(dots.Max(), h.miss.Through)
}

// DateTouch tells a record, if it is a touch, up to when its replica has had every write,
// and which later one of its key it has evicted. No tombstone from after then has been purged.
func (s *Store) DateTouch(key []byte, r *Record, stable stamp.Time) {
	if r.Version != (stamp.Version{}) {
		return
	}
	if h := historyOf(r); len(h.touches) == 1 {
		t := &h.touches[0]
		t.had = min(stable, t.made)
		t.evicted = s.evictedSince(key, t.had)
		r.History = h.appendTo(nil, r)
	}
}

// evictedSince returns the name of the key's version, if that is from after a time and was evicted.
func (s *Store) evictedSince(key []byte, since stamp.Time) uint64 {
	hash := keyspace.Hash(key)
	r, inTable := s.settled.Get(hash, key)
	if !inTable || r.Version == (stamp.Version{}) {
		r = s.archived(hash, key, func(b *archive.Bounds) bool { return b.Settled >= since })
	}
	if !Evicted(&r) || historyOf(&r).written(&r) < since {
		return 0
	}
	return nameOf(r.Version)
}

// written returns a time by which the value whose history is h had been written and given its TTL.
func (h *history) written(value *Record) stamp.Time {
	return max(value.Version.Time, h.logged(), h.retiming.at)
}

// cutShort applies the touches to a value whose history is h. Until it ends, it takes in turn the
// deadline of each whose replica had had it, and so must have evicted it. None prolongs the life
// that it was given, since a touch cannot bring it back to a replica which has freed it.
func (h *history) cutShort(value *Record) {
	ends, written := min(cmp.Or(value.Expires, maxTime), maxTime), h.written(value)
	before, uncut := ends, cmp.Or(h.uncut, ends)
	inTurn := slices.Clone(h.touches)
	slices.SortFunc(inTurn, func(a, b touch) int { return cmp.Compare(a.made, b.made) })
	for _, t := range inTurn {
		had := t.had > written || t.evicted == nameOf(value.Version) && t.made > written
		if had && t.deadline > 0 && t.made < ends {
			ends = min(t.deadline, uncut)
		}
	}
	if ends == before {
		return
	}
	value.Expires, h.uncut = ends, uncut
	if ends == uncut {
		h.uncut = 0
	}
	if ends == maxTime {
		value.Expires = 0
	}
}

// mayBeRestored reports whether a value has ended by a touch, and one that was made in time
// to undo that may yet settle. A replica that freed the value could then not agree with the rest.
func (s *Store) mayBeRestored(value *Record) bool {
	return value.Expires >= s.joiner.forgotten && historyOf(value).uncut >= s.Limits.Expired
}

// lastRetimed returns the stamp of the record's retiming, unless that is a touch.
func (h *history) lastRetimed() stamp.Time {
	if slices.ContainsFunc(h.touches, func(t touch) bool { return t.at == h.retiming.at }) {
		return 0
	}
	return h.retiming.at
}

// readTouch reads what follows an item, and returns the rest of data.
func (h *history) readTouch(at stamp.Time, data []byte) []byte {
	deadline, n := binary.Varint(data)
	if n <= 0 || n == len(data) || data[n] >= stamp.MaxLogs {
		return nil
	}
	t := touch{log: stamp.Log(data[n]), at: at, deadline: stamp.Time(deadline)}
	data = data[n+1:]
	for _, time := range []*stamp.Time{&t.made, &t.had} {
		step, n := binary.Varint(data)
		if n <= 0 {
			return nil
		}
		at += stamp.Time(step)
		*time, data = at, data[n:]
	}
	h.touches = append(h.touches, t)
	return data
}

func (w *historyWriter) touch(t touch) {
	w.time(itemTouch, t.at)
	w.data = append(binary.AppendVarint(w.data, int64(t.deadline)), byte(t.log))
	w.data = binary.AppendVarint(binary.AppendVarint(w.data, int64(t.made-t.at)), int64(t.had-t.made))
	if t.evicted != 0 {
		w.number(itemTouched, 0)
		w.data = binary.LittleEndian.AppendUint64(w.data, t.evicted)
	}
}
