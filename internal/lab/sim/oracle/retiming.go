package oracle

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Retiming is one change of a TTL. They are numbered apart from writes.
type Retiming struct {
	Key int
	// Deadline is the expiry that it gives, or zero for none.
	Deadline stamp.Time
	// Writes is how many had been issued when it ended. It touches no later one.
	Writes int
	// Target is the write that it was acknowledged for, or Miss.
	Target int
	// MayDelete says that the deadline had passed by then, which makes it a delete.
	MayDelete bool
	// Follows has the retimings in its session's past.
	Follows Set
}

// Retime records a change before it is sent, and returns its number.
func (h *History) Retime(key int, deadline stamp.Time, p *Past) int {
	h.Retimings = append(h.Retimings, &Retiming{Key: key, Deadline: deadline, Writes: MaxWrites, Target: Miss, Follows: p.Retimed})
	return len(h.Retimings) - 1
}

// mayTouch reports whether r may have changed w. One that reads its key again may have
// changed an earlier value too, but none that beats its Target.
func (h *History) mayTouch(r *Retiming, w *Write) bool {
	switch {
	case r.Key != w.Key:
		return false
	case w.Fill != nil && h.hasTwin(r, w):
		return true
	case w.number >= r.Writes:
		return false
	case r.Target == Miss || r.MayDelete || r.Target == w.number:
		return true
	}
	return w.Fill == nil && (h.Writes[r.Target].Fill != nil || !h.beats(w.number, r.Target))
}

// hasTwin reports whether r may have been made for a fill that the miss of fill w did not reflect.
// It then holds for w too, however late that miss was made.
func (h *History) hasTwin(r *Retiming, w *Write) bool {
	for n := range h.fills[w.Key].All() {
		target := n == r.Target || r.Target == Miss && n < r.Writes && !h.Writes[n].Delete
		if target && (n >= w.Fill.Writes || w.Fill.Uncovered.Has(n) || w.Fill.Hidden.Has(n)) {
			return true
		}
	}
	return false
}

// changes reports whether a known retiming was made for write n, and returns the
// retimings that those replace.
func (h *History) changes(n int, known Set) (replaced Set, changed bool) {
	for i := range known.All() {
		if r := h.Retimings[i]; r.Target == n {
			replaced, changed = replaced.Or(r.Follows), true
		}
	}
	return replaced, changed
}

// expired reports whether w may have passed a deadline that holds at a moment.
func (h *History) expired(w *Write, at Moment) bool {
	var replaced Set
	changed := false
	if w.Fill == nil { // each copy of a fill may have a version of its own
		replaced, changed = h.changes(w.number, at.Retimed)
	}
	return !changed && w.TTL > 0 && w.Earliest+w.TTL <= at.Clock || h.cutShort(w, at, replaced)
}

// refilled reports whether a fill may have followed a miss that found w expired. That
// fill replaces w, and with it any change of TTL that the miss did not see.
func (h *History) refilled(w *Write, at Moment) bool {
	for n := range h.fills[w.Key].All() {
		if missed := h.Writes[n].Fill; n < at.Writes && w.number < missed.Writes && h.expired(w, *missed) {
			return true
		}
	}
	return false
}

// cutShort reports whether a retiming that is not replaced may have ended w by a moment.
func (h *History) cutShort(w *Write, at Moment, replaced Set) bool {
	for i, r := range h.Retimings {
		if h.mayTouch(r, w) && r.Deadline != 0 && r.Deadline <= at.Clock && (r.MayDelete || !replaced.Has(i)) {
			return true
		}
	}
	return false
}

// extended reports whether write n may have expired, and then got this expiry from a
// retiming that had found it alive, and that no miss in p had to reflect.
func (h *History) extended(n int, expires stamp.Time, at Moment, p *Past) bool {
	w := h.Writes[n]
	if w.Fill != nil && h.cutShort(w, at, Set{}) {
		return true // that may have ended only one of its copies
	}
	for i, r := range h.Retimings {
		if h.mayTouch(r, w) && r.Deadline == expires && !p.Outlived.Has(i) {
			return h.expired(w, Moment{Clock: at.Clock})
		}
	}
	return false
}

// CheckExpiry judges the expiry that a read gave for write n, by a session that knows
// some retimings. It reports whether one explains it. If not, it must be the write's own.
func (h *History) CheckExpiry(n int, expires stamp.Time, known Set) (retimed bool, err error) {
	replaced, changed := h.changes(n, known)
	for i, r := range h.Retimings {
		if h.mayTouch(r, h.Writes[n]) && r.Deadline == expires && !replaced.Has(i) {
			return true, nil
		}
	}
	if changed {
		return false, fmt.Errorf("old TTL: w%d has an expiry that was changed in the session's past", n)
	}
	return false, nil
}
