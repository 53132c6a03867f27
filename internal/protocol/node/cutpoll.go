package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/cut"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The node's part in polling its region for the cut; see replica.CutPoll.

// sendPoll asks every node of the region, if a read wants that, but no oftener than the node reports.
func (n *regionalCut) sendPoll() {
	p, region := &n.env.CutPoll, n.env.Map.Regions[n.home]
	if !p.Due || region == nil || n.env.Mono < p.AskedAt+reportSpacing*stamp.Time(len(region.Nodes)) {
		return
	}
	p.Due, p.AskedAt = false, n.env.Mono
	if n.poll == nil {
		n.poll = cut.NewPoll(n.cutSize())
	}
	for i := range region.Nodes {
		if id := region.Nodes[i].ID; id != n.env.Self {
			n.send(n.peer(id), 0, &wire.Cut{Cut: n.env.Cut, Poll: true, Asked: p.AskedAt})
		}
	}
	n.answerPoll(p.AskedAt, n.addPollAnswer)
}

// answerPoll sums up the node's replicas of each index, but for those that serve nobody.
func (n *regionalCut) answerPoll(asked stamp.Time, answer func(*wire.Reach)) {
	n.journalWatermarks()
	for i := range topology.Replicas {
		m := &n.reach
		*m = wire.Reach{Shards: m.Shards[:0], Polled: i + 1, Asked: asked}
		for _, s := range n.replicas {
			if s.Index() != i || !n.inCut(s) || !s.Serving() {
				continue
			}
			arrived := s.PollAnswer()
			if len(m.Shards) == 0 {
				m.Watermark = arrived
			}
			m.Shards = append(m.Shards, s.Shard())
			m.Watermark.Limit(&arrived)
		}
		if len(m.Shards) > 0 {
			answer(m)
		}
	}
}

func (n *regionalCut) addPollAnswer(m *wire.Reach) {
	n.poll.Add(m.Polled-1, n.placesInCut(m.Shards), m.Asked, &m.Watermark)
}

func (n *regionalCut) onPollAnswer(m *wire.Reach) {
	p := &n.env.CutPoll
	if n.poll == nil || m.Asked > p.AskedAt { // it is for the node's last process
		return
	}
	n.addPollAnswer(m)
	found := n.poll.Find(n.home, n.env.Mono-replica.ReadWait)
	if found == p.Found {
		return
	}
	p.Found = found
	if !n.env.Cut.Covers(&found.Cut) {
		n.env.Cut.Merge(&found.Cut)
		// A node that holds a reader's next write for the cut will ask them.
		for _, aggregator := range n.env.Map.Group(n.home, 0) {
			n.sendCut(aggregator.Holder.Node, false)
		}
	}
	for _, s := range n.replicas {
		s.Polled()
	}
}
