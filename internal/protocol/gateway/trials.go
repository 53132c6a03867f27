package gateway

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// An atomic write that one shard refuses leaves its marks on the others for Grace. They cannot be
// taken back, since another copy of the write may commit. So once a shard has refused a mark, the
// node's next writes first ask it whether it would take theirs, which leaves nothing anywhere.

// trialsFor is how long after a refusal that goes on. Writes further apart leave few marks.
const trialsFor = 2 * stamp.Second

// refusers has the shards that have lately refused marks, and until when each is asked first.
type refusers map[keyspace.Shard]stamp.Time

// noteRefuser takes a part that was refused, or whose group is out.
func (g *Gateway) noteRefuser(op *Op, p *part) {
	if !op.request.Write.Step.Marks() {
		return
	}
	if g.refusers == nil {
		g.refusers = refusers{}
	}
	g.refusers[p.shard] = g.env.Mono + trialsFor
}

func (g *Gateway) refusedLately(shard keyspace.Shard) bool {
	until, refused := g.refusers[shard]
	if refused && g.env.Mono >= until {
		delete(g.refusers, shard)
	}
	return g.env.Mono < until
}

// startTrial reports whether an atomic write has begun with a round of trials.
func (g *Gateway) startTrial(c *atomic) bool {
	if len(g.refusers) == 0 {
		return false
	}
	g.listWrites(c.Op, c.atomicWrite, wire.TrialStep)
	c.parts = slices.DeleteFunc(c.parts, func(p part) bool { return !g.refusedLately(p.shard) })
	if len(c.parts) > 0 {
		g.sendStep(c.Op)
	}
	return len(c.parts) > 0
}
