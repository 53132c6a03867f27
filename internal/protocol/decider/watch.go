package decider

import "github.com/waypoint-cache/waypoint/internal/protocol/wire"

// isAs reports whether the key is as a read found it. Replicas forget tombstones at different
// times, so an absence is also the same if it had begun by then.
func (c *cell) isAs(w *wire.Watch) bool {
	if c.changed || c.state.Found != w.Found {
		return false
	}
	return c.base.Version == w.Version && c.retimed == w.Retimed || !w.Found && c.base.Expires < w.At
}
