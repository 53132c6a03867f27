package oracle

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Every fill has a value of its own, so any two of a key may be rivals.

// Clashing reports whether fill n may have another fill for a rival. Even one that its miss
// saw may be sent again. Only the writes that had been issued count.
func (h *History) Clashing(n, issued int) bool {
	for other := range h.fills[h.Writes[n].Key].All() {
		if other != n && other < issued && h.Writes[n].Fill != nil {
			return true
		}
	}
	return false
}

// checkRow judges fill n, which was shown to a session that had been given the rows of
// some fills. Any that was sent after n's miss may have read the database later, unless
// n is a bulk fill and their revisions say otherwise.
func (h *History) checkRow(n int, given Set) error {
	fill := h.Writes[n]
	for other := range given.And(h.fills[fill.Key]).All() {
		revision := h.Writes[other].Revision
		if fill.Fill.Clock == stamp.Never && revision != 0 && revision < fill.Revision {
			continue
		}
		if other != n && other >= fill.Fill.Writes && h.remembers(other) {
			return fmt.Errorf("went back: got w%d, whose miss did not see the row of w%d", n, other)
		}
	}
	return nil
}
