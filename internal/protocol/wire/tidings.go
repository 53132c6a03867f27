package wire

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Tidings says how far one region's logs of a scope's shard go. It has no keys, so any
// region may pass it on. Its frame names the unscoped shard of the same slots.
type Tidings struct {
	Set    topology.RegionSet
	Origin stamp.Region
	Epoch  uint64
	// Watermark holds for whoever has the logs up to Held, on those Branches.
	Held      Positions
	Branches  [topology.Replicas]uint32
	Watermark stamp.Time
}

func (m *Tidings) walk(c *codec) {
	small(c, &m.Set, 1<<stamp.MaxRegions)
	small(c, &m.Origin, stamp.MaxRegions)
	c.uint(&m.Epoch)
	c.positions(&m.Held)
	for j := range m.Branches {
		c.name(&m.Branches[j])
	}
	c.time(&m.Watermark)
}
