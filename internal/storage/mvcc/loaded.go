package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A shard that loses writes hides every value from before the loss, and goes by versions
// for that. A fill's version is its miss's, which lies above the loss only if its replica
// had heard of it. So a fill whose miss had no news of some region says how old its row is.

// DateFill records in a fill that its row was loaded at or after a time, unless its age is unknown.
func DateFill(fill *Record, at stamp.Time) {
	h := historyOf(fill)
	if h.loaded == h.unknownAge() {
		return
	}
	h.loaded = at
	fill.History = h.appendTo(nil, fill)
}

// Predates reports whether r's value may be from before a time.
func Predates(r *Record, t stamp.Time) bool {
	return r.Version.Time < t && (r.Flags&Filled == 0 || historyOf(r).loaded < t) && DateOf(r).Time < t
}

// CurrentAt returns a time after which r was written, or its row was asked for.
func CurrentAt(r *Record) stamp.Time {
	if r.Flags&Filled == 0 {
		return r.Version.Time
	}
	h := historyOf(r)
	return max(h.miss.Through, h.loaded)
}

// unknownAge returns the load time that stands for none. It is the miss's own, which takes few
// bytes. No other row is given that, since it would say nothing new.
func (h *history) unknownAge() stamp.Time { return max(h.miss.Through, 1) }

// ReadSince reports whether a fill's row surely left the database at or after a time.
func ReadSince(fill *Record, t stamp.Time) bool {
	h := historyOf(fill)
	return h.loaded != h.unknownAge() && CurrentAt(fill) >= t
}
