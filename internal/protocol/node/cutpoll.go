package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/cut"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The node's part in polling its region for the cut; see replica.CutPoll.

// sendPoll asks every node of the region, if a read wants that.
func (n *regionalCut) sendPoll() {
	region := n.env.Map.Regions[n.home]
	if !n.env.CutPoll.Due || region == nil {
		return
	}
	n.env.CutPoll.Due, n.poll = false, cut.NewPoll(n.cutSize())
	for i := range region.Nodes {
		if id := region.Nodes[i].ID; id != n.env.Self {
			n.send(n.peer(id), 0, &wire.Cut{Cut: n.env.Cut, Poll: true})
		}
	}
	n.answerPoll(func(m *wire.Reach) { n.poll.Add(m.Polled-1, n.placesInCut(m.Shards), &m.Watermark) })
}

// answerPoll sums up the node's replicas of each index, but for those that serve nobody.
func (n *regionalCut) answerPoll(answer func(*wire.Reach)) {
	n.journalWatermarks()
	for i := range topology.Replicas {
		m := &n.reach
		*m = wire.Reach{Shards: m.Shards[:0], Polled: i + 1}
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

func (n *regionalCut) onPollAnswer(m *wire.Reach) {
	region := n.env.Map.Regions[n.home]
	if n.poll == nil || region == nil {
		return
	}
	n.poll.Add(m.Polled-1, n.placesInCut(m.Shards), &m.Watermark)
	polled, done := n.poll.Cut(n.home)
	if !done {
		return
	}
	n.poll = nil
	n.env.CutPoll.End(n.env.Mono + reportSpacing*stamp.Time(len(region.Nodes)))
	if !n.env.Cut.Covers(&polled) {
		n.env.Cut.Merge(&polled)
		// A node that holds a reader's next write for the cut will ask them.
		for _, aggregator := range n.env.Map.Group(n.home, 0) {
			n.sendCut(aggregator.Holder.Node, false)
		}
	}
	for _, s := range n.replicas {
		s.Polled()
	}
}
