package wire

import "github.com/waypoint-cache/waypoint/internal/storage/mvcc"

// Crossed is a change of a key's crossing. Journals hold these, and in a copy they come before the State that has the key.
type Crossed struct{ mvcc.CrossingChange }

func (m *Crossed) walk(c *codec) {
	c.entry(&m.Entry)
	c.version(&m.Limit)
	c.version(&m.Highest)
	c.time(&m.Since)
	c.time(&m.Stable)
}
