package wire

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Echo is a Ping that only times the way to a node and back.
type Echo struct {
	// Sent is the asker's monotonic time, and Back marks the answer.
	Sent stamp.Time
	Back bool
}

func (m *Echo) walk(c *codec) {
	c.time(&m.Sent)
	c.flags(&m.Back)
}
