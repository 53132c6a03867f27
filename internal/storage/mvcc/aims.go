package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Versions cannot order a change of TTL against a fill that it races, since a fill's version says nothing
// of when it was loaded. So the key's past records what a change was aimed at, and the winner is judged
// by that, whichever version is higher:
//
//   - A change to a fill holds for its twins too: the fills whose misses had not found it gone.
//   - A change that found nothing ends the values that its replica may have evicted and forgotten, and no others.
type aims struct {
	fill    fillAim
	absence absenceAim
}

// fillAim is the last change to a fill, by base and then by ID.
type fillAim struct {
	// base is the version that the fill's miss saw, or that of a change which this one follows.
	base stamp.Version
	retiming
	expires stamp.Time
}

// absenceAim has the highest purge line of a change that found nothing, and the latest stamp.
type absenceAim struct{ line, at stamp.Time }

func (a *fillAim) follows(o *fillAim) bool {
	return cmp.Or(compareVersions(a.base, o.base), compareVersions(a.id, o.id), cmp.Compare(a.at, o.at)) > 0
}

func (a *aims) merge(o *aims) {
	if o.fill.at != 0 && o.fill.follows(&a.fill) {
		a.fill = o.fill
	}
	a.absence = absenceAim{max(a.absence.line, o.absence.line), max(a.absence.at, o.absence.at)}
}

func (a *aims) latest() stamp.Time { return max(a.fill.at, a.absence.at) }

// forgetAims keeps a twin's base for as long as the next change must start from it.
func (h *history) forgetAims(before stamp.Time) {
	if fill := &h.aims.fill; fill.at < before && (fill.id != h.retiming.id || !h.miss.Version.Less(fill.base)) {
		*fill = fillAim{}
	}
	if h.aims.absence.at < before {
		h.aims.absence = absenceAim{}
	}
}

// aimAt records the target of a new change to r, whose history is h.
func (h *history) aimAt(r *Record, id stamp.Version, expires stamp.Time) {
	if !Blank(r.Version) {
		h.aims.absence = absenceAim{}
	}
	base := h.miss.Version
	if base.Less(h.aims.fill.base) {
		base = h.aims.fill.base
	}
	if r.Flags&Dead != 0 {
		expires = 1 // long ago
	}
	if h.aims.fill = (fillAim{}); r.Flags&Filled != 0 {
		h.aims.fill = fillAim{base, retiming{id, noDot}, expires}
	}
}

// date gives a new change its stamp.
func (a *aims) date(at stamp.Time) {
	for _, t := range [...]*stamp.Time{&a.fill.at, &a.absence.at} {
		if *t == noDot {
			*t = at
		}
	}
}

// outdo reports whether a would be the same without o, which it has merged.
func (a *aims) outdo(o *aims) bool {
	return o.absence.at == 0 && (o.fill.at == 0 || o.fill != a.fill)
}

// ends reports whether the change has ended the value that s describes.
func (a absenceAim) ends(s *self) bool {
	return max(s.version.Time, s.miss.Through, s.retiming.id.Time) < a.line
}

// lacks reports whether the fill that s describes has yet to take a twin's change.
func (s *self) lacks(change *fillAim) bool {
	if change.at == 0 || change.id == s.retiming.id {
		return false
	}
	saw := s.miss.Version
	foundNothing := saw.Rand <= unranked.Rand
	return !change.base.Less(saw) || foundNothing && change.at >= max(s.miss.Floor, saw.Time)
}

// takeChange gives the winner of a join the change that it lacks. If its own value has been freed, the loser's may do.
func (h *history) takeChange(top, loser *Record, losers digest) {
	lost := top.Version == h.miss.Version.Plus(1)
	if top.Flags&Dead != 0 && !lost && loser.Flags == Filled && losers == h.digest && (losers != noDigest || loser.Version == top.Version) {
		top.Flags, top.Value, top.Packed, h.evicted = Filled, loser.Value, loser.Packed, 0
	}
	if h.retiming = h.aims.fill.retiming; top.Flags&Dead == 0 {
		top.Expires = h.aims.fill.expires
	}
}

// Forgotten returns what a change of TTL repeats if it finds no record, where values from before a line may have left none.
func Forgotten(line stamp.Time) *Record {
	r, h := Record{Flags: Dead}, history{}
	h.aims.absence = absenceAim{line, noDot}
	r.History = h.appendTo(nil, &r)
	return &r
}

// EndsBefore returns the line of the change that r stands for, if Forgotten made that, or else zero.
func EndsBefore(r *Record) stamp.Time { return historyOf(r).aims.absence.line }

// Changed returns what a change of TTL, which has yet to be logged, makes of a value that it does
// not beat. It reports false if it leaves that alone.
func Changed(outline, change *Record) (_ Record, ok bool) {
	own, h := historyOf(outline), (&Entry{Record: *change, From: maxTime}).history()
	if !h.aims.absence.ends(&own.self) && (outline.Flags&Filled == 0 || !own.lacks(&h.aims.fill)) {
		return Record{}, false
	}
	joined, _ := new(joiner).join(new(Tombstone(outline, 0)), change, h)
	return joined, true
}

// IsTwin reports whether r is a live fill whose miss had not found the end of a version.
func IsTwin(r *Record, version stamp.Version) bool {
	return r.Flags == Filled && historyOf(r).lacks(&fillAim{base: version.Minus(1), retiming: retiming{version, maxTime}})
}

// mayEndForgotten passes over most entries for which EndsBefore is zero.
func (e *Entry) mayEndForgotten() bool {
	return bytes.IndexByte(e.History, itemAimAtAbsence|1<<labelBits) >= 0 || bytes.IndexByte(e.History, itemAimAtAbsence) >= 0
}

// Changer returns an unsettled change of TTL, of another version, that has made what the view
// shows of a key, or nil. Whoever is shown that depends on the change.
func (s *Store) Changer(hash uint64, key []byte, shown *Record, view *View) *Entry {
	return s.chains.of(hash, key).changer(key, shown, view)
}

func (c *chain) changer(key []byte, shown *Record, view *View) *Entry {
	if c == nil || Blank(shown.Version) {
		return nil
	}
	all, fill, absence := c.aimsAt(key, shown, view)
	switch {
	case absence != nil && all.absence.ends(&historyOf(shown).self):
		return absence
	case fill != nil && all.fill.id == retimingOf(shown):
		return fill
	}
	return nil
}

// aimsAt merges the aims that the view shows and that may bear on a record, and says which entries gave them.
func (c *chain) aimsAt(key []byte, r *Record, view *View) (all aims, fill, absence *Entry) {
	if c.many == nil && len(c.top.History) == 0 {
		return all, nil, nil
	}
	for _, list := range c.lists() {
		if list.lane.kind < repeatLane {
			continue
		}
		twins := r.Flags&Filled != 0 && (list.aimed || c.many == nil)
		for i := upTo(list.links, view.At[list.lane.origin]) - 1; i >= 0 && (twins || r.Version.Less(list.links[i].peak)); i-- {
			if e := list.links[i].entry; view.shows(e) && bytes.Equal(e.Key, key) {
				before := all
				if all.merge(&e.history().aims); all.fill != before.fill {
					fill = e
				}
				if all.absence.line != before.absence.line {
					absence = e
				}
			}
		}
	}
	return all, fill, absence
}

// applyAims is a join's judgement of the winner, for a lookup. It returns the entry that has the result's value.
func (c *chain) applyAims(key []byte, shown *Record, e *Entry, settled *Record, view *View) (Record, *Entry) {
	all, twin, absence := c.aimsAt(key, shown, view)
	if twin != nil || absence != nil || e != nil && len(settled.History) > 0 && (KindOf(settled) != Write || shown.Flags != 0) {
		all.merge(&historyOf(settled).aims)
	}
	if all == (aims{}) {
		return *shown, e
	}
	top, h := *shown, historyOf(shown)
	if e != nil {
		h = e.history()
	}
	if h.aims.merge(&all); top.Flags&Filled != 0 && h.lacks(&h.aims.fill) {
		loser := settled
		if twin != nil && twin.Flags == Filled {
			loser = &twin.Record
		} else {
			twin = nil
		}
		if h.takeChange(&top, loser, historyOf(loser).digest); top.Flags != shown.Flags {
			e = twin
		}
		top.History = h.appendTo(nil, &top)
	}
	if top.Flags&Dead == 0 && h.aims.absence.ends(&h.self) {
		top = Tombstone(&top, 0)
	}
	return top, e
}

// Repeatable returns the Original of what Find gave, unless that has its dots already.
func Repeatable(shown Record, e *Entry) Record {
	if e != nil && e.Version == shown.Version && retimingOf(&e.Record) == retimingOf(&shown) {
		shown.History = e.Original().History
	}
	return shown
}

// read takes what follows an item of a time, and returns the rest of data.
func (a *aims) read(label uint64, at stamp.Time, data []byte) []byte {
	if label == itemAimAtAbsence && len(data) >= 8 {
		a.absence = absenceAim{readTime(data), at}
		return data[8:]
	}
	if len(data) < 2*versionBytes+8 {
		return nil
	}
	a.fill = fillAim{readVersion(data), retiming{readVersion(data[versionBytes:]), at}, readTime(data[2*versionBytes:])}
	return data[2*versionBytes+8:]
}

func (w *historyWriter) aims(a *aims) {
	if a.fill.at != 0 {
		w.time(itemAimAtFill, a.fill.at)
		w.data = binary.BigEndian.AppendUint64(appendVersion(appendVersion(w.data, a.fill.base), a.fill.id), uint64(a.fill.expires))
	}
	if a.absence.at != 0 {
		w.time(itemAimAtAbsence, a.absence.at)
		w.data = binary.BigEndian.AppendUint64(w.data, uint64(a.absence.line))
	}
}
