package wire

import "github.com/waypoint-cache/waypoint/internal/protocol/mixed"

// Mixed adds to the mixed prefixes, on links and in journals. It belongs to no shard.
type Mixed struct{ Prefixes []mixed.Prefix }

func (m *Mixed) walk(c *codec) {
	sized(c, &m.Prefixes)
	for i := range m.Prefixes {
		c.fixed((*uint64)(&m.Prefixes[i]))
	}
}
