package node

import (
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A fence is a Sync of every region, which begins once this node has the table of homes. Every link carries
// a table ahead of all else. So the two replicas that answer for a shard have it by then, and log no more
// writes of the keys that it takes from them. The third hears of it with its next acknowledgement, and
// then confirms none; see replica/homed.go. That holds for the commit records of atomic writes too, in any shard.

// pollAgainAfter is the pause between polls that fail, as they do in a cut.
const pollAgainAfter = 20 * stamp.Millisecond

// tickFence polls the regions if a decider waits for that.
func (n *core) tickFence() {
	fence := &n.env.Fence
	if fence.Wanted <= fence.Epoch || n.env.Mono < n.fenceAt {
		return
	}
	epoch := n.env.Scopes.Homes.Epoch
	n.fenceAt, fence.Wanted = stamp.Never, 0
	n.gateway.Submit(&gateway.Op{Kind: gateway.Sync, Marks: token.Marks{{Regions: math.MaxUint8}}, Done: func(op *gateway.Op) {
		if n.fenceAt = n.env.Mono + pollAgainAfter; op.Err == nil {
			fence.Epoch, fence.Past = epoch, op.Token.Past()
		}
	}})
}
