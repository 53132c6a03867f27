package oracle

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/stamp"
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
	// Follows has the retimings in its session's past.
	Follows Set
}

// Retime records a change before it is sent, and returns its number.
func (h *History) Retime(key int, deadline stamp.Time, p *Past) int {
	h.Retimings = append(h.Retimings, &Retiming{Key: key, Deadline: deadline, Writes: MaxWrites, Target: Miss, Follows: p.Retimed})
	return len(h.Retimings) - 1
}

func (r *Retiming) mayTouch(w *Write) bool { return r.Key == w.Key && w.number < r.Writes }

// cutShort reports whether a retiming may have ended w by a moment.
func (h *History) cutShort(w *Write, at Moment) bool {
	for _, r := range h.Retimings {
		if r.mayTouch(w) && r.Deadline != 0 && r.Deadline <= at.Clock {
			return true
		}
	}
	return false
}

// mayRevive reports whether write n may have expired, and then been given more time by
// a retiming that had found it alive.
func (h *History) mayRevive(n int, at Moment) bool {
	for _, r := range h.Retimings {
		if w := h.Writes[n]; r.mayTouch(w) && h.erases(w, at) {
			return true
		}
	}
	return false
}

// CheckExpiry judges the expiry that a read gave for write n, by a session that knows
// some retimings. It reports whether one explains it. If not, it must be the write's own.
func (h *History) CheckExpiry(n int, expires stamp.Time, known Set) (retimed bool, err error) {
	var replaced Set
	changed := false
	for i := range known.All() {
		if r := h.Retimings[i]; r.Target == n {
			replaced, changed = replaced.Or(r.Follows), true
		}
	}
	for i, r := range h.Retimings {
		if r.mayTouch(h.Writes[n]) && r.Deadline == expires && !replaced.Has(i) {
			return true, nil
		}
	}
	// Each copy of a fill may have a version of its own, with the TTL that it was sent with.
	if changed && h.Writes[n].Fill == nil {
		return false, fmt.Errorf("old TTL: w%d has an expiry that was changed in the session's past", n)
	}
	return false, nil
}
