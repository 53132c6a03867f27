package oracle

import "fmt"

// Outdating returns the writes and fills that give a higher revision than fill n.
func (h *History) Outdating(n int) (higher Set) {
	fill := h.Writes[n]
	for other := range h.ordered[fill.Key].Or(h.fills[fill.Key]).All() {
		if fill.Revision != 0 && h.Writes[other].Revision > fill.Revision {
			higher.Add(other)
		}
	}
	return higher
}

// CheckRevision judges fill n, which was taken from or shown to a session that knew
// of some writes and fills.
func (h *History) CheckRevision(n int, known Set) error {
	for other := range h.Outdating(n).And(known).All() {
		if h.remembers(other) {
			return fmt.Errorf("old row: w%d has revision %d, but w%d gave %d", n, h.Writes[n].Revision, other, h.Writes[other].Revision)
		}
	}
	return nil
}

func (h *History) remembers(n int) bool { return h.Forgotten == nil || !h.Forgotten(n) }
