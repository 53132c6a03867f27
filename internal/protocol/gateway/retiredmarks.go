package gateway

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A Sync beside a planned retirement.
//
// A closed region still answers polls, since it may be opened again. Its times go on meanwhile, and a token
// must not get one that the region's history may end before. So only those under this region's cut are taken.
//
// Once it is retired, the others have all its writes. Those and their pasts lie before its final time,
// so a token that has passed that time in every region covers them.

// leftWhole reports whether region r was retired with no loss. Its writes may depend on those of a region that is gone.
func (g *Gateway) leftWhole(r stamp.Region) bool {
	m := g.env.Map
	return m.Regions[r].WoundDown && !slices.ContainsFunc(m.Regions[:], (*topology.Region).Gone)
}

// checkLeavers says why a Sync's polls do not yet stand for a region that is closed, or has been retired.
func (g *Gateway) checkLeavers(op *Op) error {
	for r, region := range g.env.Map.Regions {
		r := stamp.Region(r)
		named := func(m token.Mark) bool { return m.Cluster != 0 && m.Regions&(1<<r) != 0 }
		switch {
		case region == nil || region.TakesClients():
		case !region.Retired && op.answeredIn&(1<<r) != 0 && op.past[r] > g.env.Cut[r],
			region.Retired && slices.ContainsFunc(op.Marks, named) && !g.passesEndOf(r, &op.past):
			return fmt.Errorf("%w this region does not yet show the last writes of region %s, which is being retired", ErrTryAgain, g.regionName(r))
		}
	}
	return nil
}

func (g *Gateway) passesEndOf(r stamp.Region, past *stamp.Vector) bool {
	for other, region := range g.env.Map.Regions {
		switch {
		case region == nil:
		case !region.Retired && past[other] < g.env.Final[r]:
			return false
		case region.Retired && (g.env.Sealed&(1<<other) == 0 || past[other] < g.env.Final[other]):
			return false
		}
	}
	return true
}
