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
	// keptMixed is set by the first wire.Mixed. Releases that mark hints write one ahead of a checkpoint's values.
	keptMixed bool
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

// markReleasedHints finds the hints of releases that did not mark them. A release that
// has taken any of those for a value has mixed every prefix.
func (n *Node) markReleasedHints(m wire.Message) {
	if n.upgrade.keptMixed && !n.env.Mixed.HasEvery() {
		return
	}
	var entries []*mvcc.Entry
	switch m := m.(type) {
	case *wire.Logged:
		entries = m.Run.Entries
	case *wire.State:
		entries = m.Entries
		for i := range m.Records {
			mvcc.MarkReleasedHint(&m.Records[i].Record, !n.upgrade.keptMixed)
		}
	}
	for _, e := range entries {
		mvcc.MarkReleasedHint(&e.Record, false)
	}
}

// endReleasedJournal keeps what follows in the journal from being taken for such a release's.
func (n *Node) endReleasedJournal() {
	if !n.upgrade.keptMixed {
		n.putMixed(&n.env.Journal, 0)
	}
}
