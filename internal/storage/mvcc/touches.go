package mvcc

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// While an import runs, a change of TTL that finds no value may be meant for one that is on its
// way. So it writes a touch, which hides nothing but has a dot and a deadline. A bulk fill ends
// by the deadline of the last touch that its probe saw. One that it did not see is its rival,
// unless the fill ends by that deadline too.
//
// So does one that finds no value at a replica which may have evicted it. The replicas that
// still have the value end it by that deadline, once the touch settles.

// touch has stamp.Never for no deadline, and zero or less for one that is no longer known.
// Negated, that is when the last of the touches that it stands for lapsed.
type touch struct {
	log      stamp.Log
	at       stamp.Time
	deadline stamp.Time
	// made is the time of its ID, which may be long before it was logged.
	made stamp.Time
}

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
		return cmp.Or(cmp.Compare(b.at, a.at), cmp.Compare(a.log, b.log), cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.made, b.made))
	})
	ts = slices.CompactFunc(ts, func(a, b touch) bool { return a.log == b.log && a.at == b.at })
	kept := ts[:min(len(ts), maxTouches)]
	var older stamp.Dots
	lapsed := ts[max(len(kept)-1, 0):].lapsed()
	for _, t := range ts[len(kept):] {
		if older.At(t.log) == 0 {
			older.Raise(t.log, t.at)
			kept = append(kept, touch{log: t.log, at: t.at, deadline: -lapsed})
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
	return slices.ContainsFunc(ts, func(t touch) bool { return t.at > h.miss.saw(t.log) && t.deadline < ends-touchSlack })
}

// limit returns the expiry of a written value whose history is h. A touch applies only if the
// value and its TTL are clearly older, since it may have raced a write that its read did not see.
func (h *history) limit(value *Record) stamp.Time {
	expires, written := value.Expires, max(value.Version.Time, h.retiming.id.Time)
	for _, t := range h.touches {
		if t.made > written+touchSlack && t.deadline > 0 && t.deadline < cmp.Or(expires, stamp.Never) {
			expires = t.deadline
		}
	}
	return expires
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
	made, m := binary.Varint(data[n+1:])
	if m <= 0 {
		return nil
	}
	h.touches = append(h.touches, touch{stamp.Log(data[n]), at, stamp.Time(deadline), stamp.Time(made)})
	return data[n+1+m:]
}

func (w *historyWriter) touch(t touch) {
	w.time(itemTouch, t.at)
	w.data = binary.AppendVarint(append(binary.AppendVarint(w.data, int64(t.deadline)), byte(t.log)), int64(t.made))
}
