package wire

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func (c *codec) homes(h *topology.Homes) {
	c.uint(&h.Epoch)
	c.vector(&h.Resumed)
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
	}
}
