package cut

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Poll works out the cut of this moment from single replicas' watermarks. It takes a
// round trip, where the aggregators' cut is up to two stream intervals old. It keeps each
// replica's latest answer, so polls may overlap.
type Poll struct {
	groups [][topology.Replicas]answer
}

type answer struct {
	asked     stamp.Time
	watermark stamp.Vector
}

// Finding is what the answers to polls add up to.
type Finding struct {
	// Cut is what two replicas of every shard hold, and Arrived what at least one does.
	Cut, Arrived stamp.Vector
	// Most is the time of the latest poll that two replicas of every shard have
	// answered, and All of the latest that every replica has.
	Most, All stamp.Time
}

// NewPoll returns a Poll of so many shards.
func NewPoll(shards int) *Poll { return &Poll{make([][topology.Replicas]answer, shards)} }

// Add takes a watermark that one replica of each of the shards had reached when it was asked.
func (p *Poll) Add(replica int, shards []keyspace.Shard, asked stamp.Time, watermark *stamp.Vector) {
	for _, shard := range shards {
		if int(shard) < len(p.groups) && replica < topology.Replicas && asked >= p.groups[shard][replica].asked {
			p.groups[shard][replica] = answer{asked, *watermark}
		}
	}
}

// Find goes by the answers to the polls since a time, as seen from region home.
func (p *Poll) Find(home stamp.Region, since stamp.Time) Finding {
	found := Finding{Most: stamp.Never, All: stamp.Never}
	for r := range found.Cut {
		if stamp.Region(r) != home {
			found.Cut[r], found.Arrived[r] = stamp.Never, stamp.Never
		}
	}
	for _, g := range p.groups {
		for i := range g {
			if g[i].asked < since {
				g[i] = answer{}
			}
		}
		found.Most = min(found.Most, Middle(g[0].asked, g[1].asked, g[2].asked))
		found.All = min(found.All, g[0].asked, g[1].asked, g[2].asked)
		for r := range found.Cut {
			if found.Arrived[r] == 0 {
				continue
			}
			x, y, z := g[0].watermark[r], g[1].watermark[r], g[2].watermark[r]
			found.Cut[r], found.Arrived[r] = min(found.Cut[r], Middle(x, y, z)), min(found.Arrived[r], max(x, y, z))
		}
	}
	return found
}

// Middle returns the time that two of three have reached.
func Middle(x, y, z stamp.Time) stamp.Time { return max(min(x, y), min(max(x, y), z)) }
