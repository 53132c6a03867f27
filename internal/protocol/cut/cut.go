// Package cut computes the regional cut: for each other region, a time up to
// which two replicas of every shard hold its writes.
//
// The cut is advice. Replicas show other regions' writes only up to it, so that a
// session does not pick up a dependency that another shard cannot cover yet.
package cut

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// Aggregator gathers the shards' reports. A shard not yet heard counts as zero.
type Aggregator struct {
	reach []stamp.Vector
	gap   wire.Gap
}

// NewAggregator returns an Aggregator for a cluster of so many shards.
func NewAggregator(shards int) *Aggregator {
	return &Aggregator{reach: make([]stamp.Vector, shards)}
}

// Add takes a node's report.
func (a *Aggregator) Add(m *wire.Reach) {
	for _, shard := range m.Shards {
		if int(shard) < len(a.reach) {
			a.reach[shard].Merge(&m.Watermark)
		}
	}
	a.gap.Merge(&m.Gap)
}

// Cut returns the cut, as seen from region home. Entries of regions in the
// sealed mask no longer rise, so nothing waits for them.
//
// The cut never stops inside a gap. A session there would be lifted to the
// gap's end by one shard, and then wait at the others.
func (a *Aggregator) Cut(home stamp.Region, sealed uint8) stamp.Vector {
	cut := a.reach[0]
	for i := range a.reach {
		cut.Limit(&a.reach[i])
	}
	cut[home] = 0
	for r := range a.gap.High {
		if stamp.Region(r) == home || sealed&(1<<r) != 0 {
			a.gap.High[r] = 0
		}
	}
	if cut.Covers(&a.gap.High) {
		a.gap = wire.Gap{}
	}
	for r, low := range a.gap.Low {
		if low != 0 {
			cut[r] = min(cut[r], low)
		}
	}
	return cut
}
