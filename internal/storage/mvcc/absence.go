package mvcc

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A load that finds no row answers its miss too, with a fill that has no value. That is the rival of
// every row whose miss did not see it, and like any fill it loses to the writes that its own miss did
// not see. It has no revision, so for a minute the key's rows must come from the primary.

// absentDigest is that of no value, not even the empty one.
var absentDigest = digest{head: 1}

// Absence turns a new fill into one that says that the database has no row.
func Absence(fill *Record) Record {
	h := historyOf(fill)
	h.digest = absentDigest
	return LostFill(&Record{Version: fill.Version, Flags: fill.Flags, History: h.appendTo(nil, fill)})
}

// IsAbsence reports whether Absence made a record.
func IsAbsence(r *Record) bool { return r.Flags == Dead|Filled && historyOf(r).digest == absentDigest }

// NewNoRow is NewFill for an absence that is cached until it expires. It is a live fill, so that it is
// judged, kept and evicted as a row is. Its value is only its group's generation, and is shown to no
// read but a load that asks for absences.
func NewNoRow(miss Miss, at stamp.Time, generation []byte, expires stamp.Time) Record {
	r := NewFill(miss, at, fmt.Appendf(nil, "no row %s", generation), expires, 0) // its version is not that of an empty row
	h := historyOf(&r)
	h.digest, h.hint = absentDigest, true
	r.Value, r.History = generation, h.appendTo(nil, &r)
	return r
}

// IsNoRow reports whether NewNoRow made a live record. Few fills are hints, so few histories are decoded.
func IsNoRow(r *Record) bool {
	return r.Flags&Filled != 0 && IsHint(r) && historyOf(r).digest == absentDigest
}

// unranked is the version of an absence or a lost fill that replaces nothing.
var unranked = stamp.Version{}.Plus(1)

// Unrank puts an absence or a lost fill below every value. It still cancels each fill of another row
// whose miss did not see it, but a written value stays, and is disputed.
func Unrank(tombstone *Record) Record {
	h, r := historyOf(tombstone), Record{Version: unranked, Flags: tombstone.Flags}
	h.miss.Version = stamp.Version{}
	r.History = h.appendTo(nil, &r)
	return r
}

// Unranked reports whether Unrank made a record.
func Unranked(r *Record) bool { return r.Version == unranked }

// Blank reports whether a key's highest version says nothing of the values that it has had.
func Blank(v stamp.Version) bool { return !unranked.Less(v) }
