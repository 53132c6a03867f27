package node

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/cut"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// regionalCut is the node's part in computing the cut. The three replicas of shard
// 0 are the aggregators. Replica i of every group reports to aggregators i and
// i+1, so each aggregator hears of each group while any one replica is out. Nodes
// take the highest cut that they hear, and pass it to their partners.
type regionalCut struct {
	*core
	*outbox
	*vicinity

	aggregator *cut.Aggregator
	listeners  []*peer
	cutShards
	cutHold
	lateTimes
	// cutDue says that a report has come since the cut was last computed.
	cutDue                  bool
	published               wire.Cut
	publishedAt, reportedAt stamp.Time
	reach                   wire.Reach
	cutMessage              wire.Cut
	endings                 endings
	// word is what aggregators have said that they hear, since the last report. An
	// aggregator that is cut from the other two has it only by way of other nodes.
	word uint64
}

func (n *regionalCut) reportReach() {
	m := n.env.Map
	regions := 0
	for _, region := range &m.Regions {
		if region != nil {
			regions++
		}
	}
	if regions < 2 || m.Regions[n.home] == nil {
		return
	}
	n.cutMessage = n.describeCut()
	if n.aggregator != nil {
		n.cutMessage.Risen, n.cutMessage.Heard = n.aggregator.TakeRisen(), n.aggregator.Heard(n.env.Mono)
	}
	for _, p := range n.partners {
		n.send(p, 0, &n.cutMessage)
	}
	if n.env.Mono-n.reportedAt < reportSpacing*stamp.Time(len(m.Regions[n.home].Nodes)) {
		return
	}
	n.reportedAt = n.env.Mono
	aggregators, reported := m.Group(n.home, 0), false
	for i := range topology.Replicas {
		// A report gives the lowest of its groups, so starved ones go apart.
		var sent [1 << stamp.MaxRegions]bool
		for _, s := range n.replicas {
			if s.Index() != i || !n.inCut(s) || s.Stranded() || sent[s.Starved()] {
				continue
			}
			sent[s.Starved()], reported = true, true
			n.gatherReach(i, s.Starved())
			n.tell(aggregators[i], true)
			n.tell(aggregators[(i+1)%topology.Replicas], false)
		}
	}
	if !reported { // and so with no partner to rely on
		n.reach = wire.Reach{Shards: n.reach.Shards[:0]}
		i := int(n.env.Self / stamp.MaxRegions)
		n.tell(aggregators[i%topology.Replicas], true)
		n.tell(aggregators[(i+1)%topology.Replicas], true)
	}
	n.word = 0
}

// gatherReach sums up the groups in which this node has replica i, and which are
// starved of these regions' writes.
func (n *regionalCut) gatherReach(i int, starved uint8) {
	m := &n.reach
	*m = wire.Reach{Shards: m.Shards[:0], Starved: starved, Overflowing: n.env.Overflowing}
	for _, s := range n.replicas {
		if s.Index() != i || !n.inCut(s) || s.Stranded() || s.Starved() != starved {
			continue
		}
		reach, gap := s.Reach()
		if len(m.Shards) == 0 {
			m.Watermark = reach
		}
		m.Shards = append(m.Shards, s.Shard())
		m.Watermark.Limit(&reach)
		m.Gap.Merge(&gap)
		s.Gate().AddRefusedBeyondCut(&m.Refused)
	}
}

func (n *regionalCut) tell(aggregator topology.Replica, listen bool) {
	n.reach.Listen, n.reach.Heard = listen, n.word
	for _, id := range [...]topology.NodeID{aggregator.Holder.Node, aggregator.Next.Node} {
		if id == n.env.Self {
			n.onReach(n.self, &n.reach)
		} else if id != 0 {
			n.send(n.peer(id), 0, &n.reach)
		}
	}
}

func (n *regionalCut) onReach(from *peer, m *wire.Reach) {
	if from.id.Region() != n.home {
		return
	}
	// Its own reports would count as time in which every other group was silent.
	if from == n.self && n.gateway.CutOffFor(cut.DeafAfter) {
		return
	}
	if n.aggregator == nil {
		n.aggregator = cut.NewAggregator(n.cutSize())
	}
	report := *m
	report.Shards = n.placesInCut(m.Shards)
	n.aggregator.Add(&report, n.env.Mono)
	n.cutDue = true
	if m.Listen && from != n.self {
		if from.listenedAt == 0 {
			n.listeners = append(n.listeners, from)
			n.published = wire.Cut{}
		}
		from.listenedAt = n.env.Mono
	}
}

func (n *regionalCut) describeCut() wire.Cut { return wire.Cut{Cut: n.env.Cut, Hold: n.env.Hold.At} }

// publishCut sends the cut to the listeners once a round of reports has raised it.
func (n *regionalCut) publishCut() {
	if !n.cutDue {
		return
	}
	n.cutDue = false
	if region := n.env.Map.Regions[n.home]; region != nil && region.Founding && !region.Recovered {
		n.aggregator.AwaitFounders()
	}
	latest := n.aggregator.Cut(n.home, n.env.Retired, n.env.Sealed, &n.env.Cut, n.env.Now)
	n.env.Cut.Merge(&latest)
	n.raiseHold()
	n.cutMessage = n.describeCut()
	since := n.env.Mono - n.publishedAt
	if since < n.env.Tuning.Stream/2 || n.cutMessage == n.published && since < repeatCutAfter {
		return
	}
	n.published, n.publishedAt = n.cutMessage, n.env.Mono
	n.cutMessage.Heard = n.aggregator.Heard(n.env.Mono)
	n.tellAbroad()
	n.listeners = slices.DeleteFunc(n.listeners, func(p *peer) bool {
		if n.env.Mono-p.listenedAt > stamp.Second {
			p.listenedAt = 0
		}
		return p.listenedAt == 0
	})
	for _, p := range n.listeners {
		n.send(p, 0, &n.cutMessage)
	}
}

func (n *regionalCut) sendCut(to topology.NodeID, query bool) {
	if to != 0 && to != n.env.Self {
		n.send(n.peer(to), 0, &wire.Cut{Cut: n.env.Cut, Hold: n.env.Hold.At, Query: query})
	}
}

func (n *regionalCut) onCut(from topology.NodeID, m *wire.Cut) {
	if from.Region() != n.home {
		n.hearAbroad(from.Region(), m)
		return
	}
	if m.Query && (!m.Cut.Covers(&n.env.Cut) || !m.Hold.Covers(&n.env.Hold.At)) {
		n.sendCut(from, false)
	}
	if n.word |= m.Heard; n.aggregator != nil {
		n.aggregator.HeardElsewhere(m.Heard)
	}
	n.env.Cut.Merge(&m.Cut)
	n.env.Trail.Ask(m.Trail, n.env.Mono)
	n.hearHold(m)
}
