package cut

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// maxSilence is how long another region's cut may stand still, for all regions, before it counts as out.
const maxSilence = 400 * stamp.Millisecond

// abroad is another region's own cut. It last rose when Aggregator.listened was roseAt.
type abroad struct {
	cut    stamp.Vector
	roseAt stamp.Time
}

// HearAbroad takes the cut of another region.
func (a *Aggregator) HearAbroad(r stamp.Region, cut *stamp.Vector) {
	if known := &a.abroad[r]; !known.cut.Covers(cut) {
		known.cut.Merge(cut)
		known.roseAt = a.listened
	}
}

// Hold returns how far the floor may follow the cut, in a region outside some sets. For each
// region of a set, that is as far as another of them has come. Like the cut, it never stops
// inside a gap.
//
// They are waited for however far behind they are, but not if all are out: this region would
// then stall with them. Nor are they while a node here has no room for more writes that wait.
// A retired region's final time rests on the floor, so that waits in any case.
func (a *Aggregator) Hold(cut *stamp.Vector, outside []topology.RegionSet, live, retired uint8) stamp.Vector {
	hold, overflowing := *cut, a.listened < a.overflowsTill
	for _, set := range outside {
		for r := range stamp.Region(stamp.MaxRegions) {
			others := uint8(set) & live &^ (1 << r)
			if held, out := a.heldBy(others, r); set.Has(r) && others != 0 && (!out && !overflowing || retired&(1<<r) != 0) {
				hold[r] = min(hold[r], max(held, a.stepped[r]))
			}
		}
	}
	return hold
}

// heldBy returns how far the best of some regions has r's writes, since they pass those on among themselves.
func (a *Aggregator) heldBy(regions uint8, r stamp.Region) (held stamp.Time, allOut bool) {
	allOut = true
	for q := range a.abroad {
		if known := &a.abroad[q]; regions&(1<<q) != 0 {
			held, allOut = max(held, known.cut[r]), allOut && a.listened-known.roseAt > maxSilence
		}
	}
	return held, allOut
}
