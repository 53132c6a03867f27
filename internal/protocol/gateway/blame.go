package gateway

import (
	"fmt"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// How a refusal names what it waited for.

// laggard returns the region whose writes this one is furthest from showing, if it lacks
// any that a read needs.
func (g *Gateway) laggard(need *stamp.Vector) (worst stamp.Region, behind bool) {
	var most stamp.Time
	for r := range stamp.Region(stamp.MaxRegions) {
		if short := need[r] - g.env.Cut[r]; r != g.home && short > most {
			worst, most = r, short
		}
	}
	return worst, most > 0
}

// cutOffError names a region. It is cheap to make, since a cut brings a flood of them.
type cutOffError string

func (e cutOffError) Error() string {
	return ErrTryAgain.Error() + " the token needs writes from region " + string(e) + ", which this region does not hear from"
}

func (cutOffError) Unwrap() error { return ErrTryAgain }

func (g *Gateway) cutOffFrom(r stamp.Region) error { return cutOffError(g.regionName(r)) }

func (g *Gateway) regionName(r stamp.Region) string {
	if int(r) < len(g.env.Map.Regions) && g.env.Map.Regions[r] != nil {
		return g.env.Map.Regions[r].Name
	}
	return fmt.Sprint(r)
}

func (g *Gateway) holderNames(shard keyspace.Shard) string {
	if set := g.env.Map.SetOf(shard); !set.Has(g.home) {
		return "nodes of " + g.env.Map.Names(set)
	}
	var names []string
	for _, replica := range g.env.Map.Group(g.home, shard) {
		if node, known := g.env.Map.Node(replica.Holder.Node); known {
			names = append(names, node.Name)
		}
	}
	return strings.Join(names, ", ")
}
