package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// gathering is an aggregator's poll of its region, which asks one replica of each shard for its
// tally. It has one under way at a time, and answers with it only those who had asked before it
// began. So a region's work has a bound, however many Syncs there are.
type gathering struct {
	poll   *gateway.Poll
	askers []replica.Asker
	// notBefore is when the next may begin.
	notBefore stamp.Time
}

// An aggregator asks for one tally in each tallyEvery, or polls once a heartbeat if that is sooner,
// so that it has time for its other work. After a rest, it may use the share of the last tallyBurst at once.
const tallyEvery, tallyBurst stamp.Time = 40, 20 * ms

// gather answers those whose poll has ended, and begins one for those who have asked since.
func (n *Node) gather() {
	g := &n.gathering
	if g.poll != nil && g.poll.Done() {
		for _, asker := range g.askers {
			reply := n.gateway.Tally(g.poll)
			if reply.ID = asker.ID; reply.Outcome == wire.OK {
				reply.WaitedMicros = uint64(n.env.Mono - asker.Since)
			}
			n.env.Out.Reply(asker.Node, &reply)
		}
		*g = gathering{notBefore: g.notBefore}
	}
	if g.poll != nil || len(n.env.Askers) == 0 || n.env.Mono < g.notBefore {
		return
	}
	var announced stamp.Vector
	for i := range n.env.Askers {
		announced.Merge(&n.env.Askers[i].Announced)
	}
	g.poll, g.askers, n.env.Askers = n.gateway.StartPoll(&announced), n.env.Askers, nil
	g.notBefore = max(g.notBefore, n.env.Mono-tallyBurst) + min(tallyEvery*stamp.Time(g.poll.Shards()), n.env.Tuning.Heartbeat)
}
