package wire

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// homes walks a table. Those of 2ca5181a have no halts.
func (c *codec) homes(h *topology.Homes, hasHalts, imported bool) {
	c.uint(&h.Epoch)
	c.vector(&h.Resumed)
	if hasHalts {
		c.time(&h.Accepted)
		c.vector(&h.GivenUp)
	}
	if imported {
		c.time(&h.ImportedAt)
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
			c.declaration(rule)
			c.time(&rule.FirstID)
			c.time(&rule.Halt.At)
			small(c, &rule.Halt.Region, stamp.MaxRegions)
			c.require(!rule.Follows || rule.Prefix != "")
		}
	}
}

// declaration walks how a rule's keys are written. A rule of an earlier release has only Follows, and so is Homed.
func (c *codec) declaration(rule *topology.Home) {
	more := rule.Mode != topology.Homed || rule.Fence != 0
	if c.flags(&rule.Follows, &rule.Moved, &more); more {
		small(c, &rule.Mode, int(topology.Modes))
		c.uint(&rule.Fence)
	}
}
