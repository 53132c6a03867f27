package wire

import (
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// Usual carries a frame of package usual, which alone reads it. It belongs to no shard.
type Usual struct {
	// Answers says that the frame has those, and not asks.
	Answers bool
	Frame   []byte
	// Uses, which is not sent, names the dictionaries of the frame's packed values.
	Uses []pack.ID
}

// maxUsualBytes is well above any frame's size.
const maxUsualBytes = 1 << 20

func (m *Usual) walk(c *codec) {
	c.flags(&m.Answers)
	c.bytes(&m.Frame, maxUsualBytes)
	c.uses = append(c.uses, m.Uses...)
}
