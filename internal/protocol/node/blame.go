package node

import (
	"fmt"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// How a refusal names what it waited for.

// laggard returns the region whose writes this one is furthest from showing, if it lacks
// any that a read needs.
func (n *core) laggard(need *stamp.Vector) (worst stamp.Region, behind bool) {
	var most stamp.Time
	for r := range stamp.Region(stamp.MaxRegions) {
		if short := need[r] - n.env.Cut[r]; r != n.home && short > most {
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

func (n *core) cutOffFrom(r stamp.Region) error { return cutOffError(n.regionName(r)) }

func (n *core) regionName(r stamp.Region) string {
	if int(r) < len(n.env.Map.Regions) && n.env.Map.Regions[r] != nil {
		return n.env.Map.Regions[r].Name
	}
	return fmt.Sprint(r)
}

func (n *core) holderNames(shard keyspace.Shard) string {
	if set := n.env.Map.SetOf(shard); !set.Has(n.home) {
		return "nodes of " + n.env.Map.Names(set)
	}
	var names []string
	for _, replica := range n.env.Map.Group(n.home, shard) {
		if node, known := n.env.Map.Node(replica.Holder.Node); known {
			names = append(names, node.Name)
		}
	}
	return strings.Join(names, ", ")
}
