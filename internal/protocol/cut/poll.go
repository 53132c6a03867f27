package cut

import (
	"math/bits"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Poll works out the cut of this moment from single replicas' watermarks. It takes a
// round trip, where the aggregators' cut is up to two stream intervals old.
type Poll struct {
	groups []polledGroup
	// short counts the groups of which fewer than two replicas have answered.
	short int
}

type polledGroup struct {
	answered uint8
	// lower has, for each region, the lower of the first two answers.
	lower stamp.Vector
}

// NewPoll returns a Poll of so many shards.
func NewPoll(shards int) *Poll { return &Poll{groups: make([]polledGroup, shards), short: shards} }

// Add takes a watermark that one replica of each of the shards has reached.
func (p *Poll) Add(replica int, shards []keyspace.Shard, watermark *stamp.Vector) {
	for _, shard := range shards {
		if int(shard) >= len(p.groups) || replica >= topology.Replicas {
			continue
		}
		g := &p.groups[shard]
		switch answers := bits.OnesCount8(g.answered); {
		case answers == 0:
			g.lower = *watermark
		case answers == 1 && g.answered != 1<<replica:
			g.lower.Limit(watermark)
			p.short--
		}
		g.answered |= 1 << replica
	}
}

// Cut returns the cut as seen from region home, once two replicas of every shard have answered.
func (p *Poll) Cut(home stamp.Region) (cut stamp.Vector, done bool) {
	if p.short > 0 {
		return cut, false
	}
	cut = p.groups[0].lower
	for i := range p.groups {
		cut.Limit(&p.groups[i].lower)
	}
	cut[home] = 0
	return cut, true
}
