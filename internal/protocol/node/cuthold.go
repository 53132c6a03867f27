package node

import (
	"math/bits"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// cutHold is the node's part in holding the floor back; see nodeview.Hold. The aggregators
// of a scope's regions tell their cut to those of the other regions.
type cutHold struct {
	// outside has the sets of several regions that this one is not in.
	outside []topology.RegionSet
	// told has a bit for each region that hears this one's cut and hold: all, if it is in such
	// a set, and otherwise those that are outside one with it.
	told uint8
}

// chooseHolds follows the table of scopes.
func (n *regionalCut) chooseHolds() {
	n.outside, n.told, n.env.Hold.Regions = nil, 0, 0
	for _, set := range n.env.Scopes.InUse()[1:] {
		switch {
		case bits.OnesCount8(uint8(set)) == 1:
		case set.Has(n.home):
			n.told = ^uint8(0)
		default:
			n.told |= ^uint8(set)
			n.outside, n.env.Hold.Regions = append(n.outside, set), n.env.Hold.Regions|uint8(set)
		}
	}
	if len(n.outside) == 0 { // or a later scope would find the floor where this one left it
		n.env.Hold.At = stamp.Vector{}
	}
}

// raiseHold follows the aggregator's cut as far as the scopes' regions have each other's writes.
func (n *regionalCut) raiseHold() {
	if len(n.outside) == 0 {
		return
	}
	ours := n.describeCut()
	hold := n.aggregator.Hold(&ours, n.outside, liveRegions(n.env.Map), n.env.Retired)
	n.env.Hold.At.Merge(&hold)
}

// hearHold takes the hold of another node of this region.
func (n *regionalCut) hearHold(m *wire.Cut) {
	if len(n.outside) == 0 {
		return
	}
	n.env.Hold.At.Merge(&m.Hold)
	if n.aggregator != nil {
		n.aggregator.HearOf(m.Risen)
	}
}

func (n *regionalCut) hearAbroad(r stamp.Region, m *wire.Cut) {
	if n.aggregator != nil {
		n.aggregator.HearAbroad(r, &m.Cut)
		n.aggregator.HearReceipts(r, &m.Receipts)
		n.aggregator.HearHold(r, &m.Hold)
	}
}

func (n *regionalCut) tellAbroad() {
	for r := range n.env.Map.LiveIn(topology.Everywhere) {
		if r == n.home || n.told&(1<<r) == 0 {
			continue
		}
		for _, aggregator := range n.env.Map.Group(r, 0) {
			if id := aggregator.Holder.Node; id != 0 {
				n.send(n.peer(id), 0, &wire.Cut{Cut: n.env.Cut, Hold: n.env.Hold.At, Receipts: n.aggregator.Receipts(n.home)})
			}
		}
	}
}
