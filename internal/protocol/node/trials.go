package node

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
func (n *forwarding) noteRefuser(op *Op, p *part) {
	if op.Kind != Atomic || !op.request.Step.Marks() {
		return
	}
	if n.refusers == nil {
		n.refusers = refusers{}
	}
	n.refusers[p.shard] = n.env.Mono + trialsFor
}

func (n *forwarding) refusedLately(shard keyspace.Shard) bool {
	until, refused := n.refusers[shard]
	if refused && n.env.Mono >= until {
		delete(n.refusers, shard)
	}
	return n.env.Mono < until
}

// startTrial reports whether an atomic write has begun with a round of trials.
func (n *entry) startTrial(op *Op) bool {
	if len(n.refusers) == 0 {
		return false
	}
	n.listWrites(op, wire.TrialStep)
	op.parts = slices.DeleteFunc(op.parts, func(p part) bool { return !n.refusedLately(p.shard) })
	if len(op.parts) > 0 {
		n.sendStep(op)
	}
	return len(op.parts) > 0
}
