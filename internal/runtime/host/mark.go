package host

import "github.com/waypoint-cache/waypoint/internal/shared/token"

// Mark returns the mark of the node's region.
func (h *Host) Mark() (m token.Mark, _ error) {
	err := ErrStopped
	h.with(func() { m, err = h.node.Mark() })
	return m, err
}
