package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// upgrade mends, during replay, what the first release journalled. It took writes
// whose tokens named a region that does not exist, and those never became visible.
// No write can lie in such a region, so the dependency is dropped.
//
// Later entries are left alone, since a region that they name may be one that this
// node has yet to hear of.
type upgrade struct {
	// over is set by the first wire.ClockOffsets. The first release wrote none, and
	// later ones write one ahead of any entry.
	over bool
	// heardFrom has a bit for each region that the journal has a watermark of.
	heardFrom uint8
}

func (n *Node) upgradeJournalled(m wire.Message) {
	if n.upgrade.over {
		return
	}
	switch m := m.(type) {
	case *wire.Meta:
		for r := range m.Marks {
			if m.Marks[r].Watermark != 0 {
				n.upgrade.heardFrom |= 1 << r
			}
		}
	case *wire.Logged:
		n.dropUnknownRegions(m.Run.Entries)
	case *wire.State:
		n.dropUnknownRegions(m.Entries)
	}
}

func (n *Node) dropUnknownRegions(entries []*mvcc.Entry) {
	for r, region := range &n.env.Map.Regions {
		if region != nil || n.upgrade.heardFrom&(1<<r) != 0 {
			continue
		}
		for _, e := range entries {
			e.Deps[r] = 0
		}
	}
}
