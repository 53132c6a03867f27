package host

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
)

// rest sleeps out a round. Any chores come halfway, when the machine's other nodes have mostly finished theirs.
func (h *Host) rest(span time.Duration) {
	if h.choresDue.Load() {
		end := time.Now().Add(span)
		sysio.Nap(span / 2)
		h.doChores()
		span = time.Until(end)
	}
	if span > 0 {
		sysio.Nap(span)
	}
}

func (h *Host) doChores() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.stopped {
		h.node.DoChores()
		h.choresDue.Store(h.node.ChoresDue())
	}
}
