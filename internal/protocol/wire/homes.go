package wire

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// homes walks a table. Those of 2ca5181a have no halts.
func (c *codec) homes(h *topology.Homes, hasHalts bool) {
	c.uint(&h.Epoch)
	c.vector(&h.Resumed)
	if hasHalts {
		c.time(&h.Accepted)
		c.vector(&h.GivenUp)
	}
	sized(c, &h.List)
	for i := range h.List {
		rule := &h.List[i]
		keys := topology.Scope{Prefix: rule.Prefix, Regions: rule.Set}
		if c.scope(&keys); c.reading {
			rule.Prefix, rule.Set = keys.Prefix, keys.Regions
		}
		small(c, &rule.Region, stamp.MaxRegions)
		for r := range rule.Since {
			c.uint(&rule.Since[r])
		}
		if hasHalts {
			c.flags(&rule.Follows)
			c.time(&rule.FirstID)
			c.time(&rule.Halt.At)
			small(c, &rule.Halt.Region, stamp.MaxRegions)
			c.require(!rule.Follows || rule.Prefix != "")
		}
	}
}
