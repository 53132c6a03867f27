package feed

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// follower feeds its stream from one of the three nodes that hold a shard: from their
// replicas' streams or, if its own is of prefixes, from their hubs.
type follower struct {
	stream *stream
	shard  keyspace.Shard
	// place is its own among the stream's followers.
	place int
	// at is how far it has every topic that has begun.
	at wire.Position

	// node is zero between sessions. Turn counts those.
	node                 topology.NodeID
	turn                 int
	session, sent, heard uint64
	// resuming counts the topics that had begun before this session, and have yet to in it.
	resuming int
	// heardAt is when it last had progress, or began a session, or left one.
	heardAt, patience stamp.Time

	// The next flush asks for wants, ends drops, and has all three nodes log keeps.
	wants        []*topic
	drops, keeps []wire.Topic
	// keepAt is when they are next told of all that are kept.
	keepAt stamp.Time
	// hurries says that the next flush asks for the quickBeat.
	hurries bool
}

// part is what one follower has of a topic.
type part struct {
	// begun says that it has all changes after since.
	begun bool
	since wire.Position
	// resuming says that it counts in the follower's, and fetching that the topic's wanted has yet to be answered.
	resuming, fetching bool
	// ask is as in the Begun that will answer those.
	ask uint64
}

func (s *stream) follow(shard keyspace.Shard) {
	s.followers = append(s.followers, &follower{stream: s, shard: shard, place: len(s.followers), patience: minPatience, keepAt: s.env.Mono + keepEvery})
}

func (fo *follower) follows(shard keyspace.Shard) bool { return fo.shard == shard }

// candidates returns the group's nodes: this one, or else one that differs from node to node, and then the rest.
func (fo *follower) candidates() []topology.NodeID {
	env := fo.stream.env
	group, first := env.Map.Group(fo.stream.home, fo.shard), int(env.Self/stamp.MaxRegions)
	if i, _, holds := group.Find(env.Self); holds {
		first = i
	}
	var nodes [topology.Replicas]topology.NodeID
	for i := range nodes {
		nodes[i] = group[(first+i)%topology.Replicas].Holder.Node
	}
	return nodes[:]
}

func (fo *follower) want(t *topic) {
	p := &t.parts[fo.place]
	p.fetching, p.ask, fo.wants = true, 0, append(fo.wants, t)
	fo.stream.wake()
}

func (fo *follower) drop(t *topic) {
	if t.parts[fo.place].resuming {
		fo.resuming--
	}
	t.parts[fo.place] = part{}
	fo.drops = append(fo.drops, t.Topic)
	fo.stream.wake()
}

func (fo *follower) tick() {
	s := fo.stream
	if fo.node != 0 && s.env.TickDueAt-fo.heardAt > fo.patience+s.env.Queueing {
		fo.patience = min(2*fo.patience, maxPatience)
		fo.leave()
	}
	if fo.node == 0 {
		s.wake()
	}
	if s.env.Mono >= fo.keepAt {
		fo.keepAt, fo.keeps = s.env.Mono+keepEvery, fo.keeps[:0]
		for _, t := range s.all {
			if t.kept {
				fo.keeps = append(fo.keeps, t.Topic)
			}
		}
		s.wake()
	}
}

// leave ends the session, if there is one. The next is with the next node.
func (fo *follower) leave() {
	if s := fo.stream; fo.node != 0 {
		s.send(fo.node, fo.shard, &wire.Follow{Session: fo.session, End: true})
		delete(s.following, fo.session)
		fo.node, fo.turn = 0, fo.turn+1
	}
}

// begin starts a session, if any of the nodes can be reached.
func (fo *follower) begin() {
	s, nodes := fo.stream, fo.candidates()
	if fo.session != 0 && fo.heard == 0 && s.env.Mono-fo.heardAt < beat { // the last one was refused
		return
	}
	for i := 0; i < len(nodes) && fo.node == 0; i++ {
		if next := nodes[(fo.turn+i)%len(nodes)]; s.linked(next) {
			fo.node, fo.turn = next, fo.turn+i
		}
	}
	if fo.node == 0 {
		return
	}
	fo.session, fo.sent, fo.heard, fo.heardAt = s.rand.Uint64()|1, 0, 0, s.env.Mono
	s.following[fo.session], fo.hurries = fo, s.env.Mono < s.quickUntil
	fo.wants, fo.drops, fo.resuming = append(fo.wants[:0], s.all...), nil, 0
	for _, t := range s.all {
		if p := &t.parts[fo.place]; p.begun {
			p.resuming = true
			fo.resuming++
		}
	}
}

func (fo *follower) flush() {
	s, hub := fo.stream, fo.stream.role == ofPrefixes
	if fo.node == 0 {
		fo.begin()
	}
	for keeps := range slices.Chunk(fo.keeps, topicsTogether) {
		for _, node := range fo.candidates() {
			if s.linked(node) {
				s.send(node, fo.shard, &wire.Follow{Hub: hub, Add: keeps})
			}
		}
	}
	for drops := range slices.Chunk(fo.drops, topicsTogether) {
		fo.ask(&wire.Follow{Hub: hub, Drop: drops})
	}
	for wants := range slices.Chunk(fo.wants, topicsTogether) {
		m := &wire.Follow{Hub: hub, Have: fo.at, From: everything}
		for _, t := range wants {
			p := &t.parts[fo.place]
			if p.fetching {
				m.From.Limit(&t.wanted)
			}
			if p.resuming {
				m.From.Limit(&fo.at)
			}
			if p.fetching || p.resuming {
				m.Add, p.ask = append(m.Add, t.Topic), fo.sent+1
			}
		}
		fo.ask(m)
	}
	if fo.hurries {
		fo.ask(&wire.Follow{Hub: hub, Quick: true})
	}
	fo.wants, fo.drops, fo.keeps, fo.hurries = emptied(fo.wants), nil, nil, false
}

// everything covers every position.
var everything = func() (p wire.Position) {
	for r := range p.View {
		p.View[r] = stamp.Never
	}
	p.Swept = stamp.Never
	return p
}()

// ask sends nothing between sessions, since the next one asks for every topic.
func (fo *follower) ask(m *wire.Follow) {
	if fo.node != 0 && (len(m.Add)+len(m.Drop) > 0 || m.Quick) {
		m.Session, m.Seq, fo.sent = fo.session, fo.sent, fo.sent+1
		fo.stream.send(fo.node, fo.shard, m)
	}
}

func (fo *follower) onFed(m *wire.Fed) {
	s := fo.stream
	if s.wake(); m.End || m.Seq != fo.heard {
		fo.leave()
		return
	}
	fo.heard++
	for i := range m.Changes {
		s.publish(&m.Changes[i])
	}
	for i := range m.Begun {
		if t := s.index.get(m.Begun[i].Topic); t != nil {
			fo.onBegun(t, &m.Begun[i].Since, m.Begun[i].Ask)
		}
	}
	if m.Through != (wire.Position{}) && fo.resuming == 0 {
		fo.at.View, fo.at.Swept = m.Through.View, max(fo.at.Swept, m.Through.Swept)
		fo.heardAt, fo.patience = s.env.Mono, minPatience
	}
}

func (fo *follower) onBegun(t *topic, since *wire.Position, ask uint64) {
	p, gap, answers := &t.parts[fo.place], false, ask != 0
	if answers && ask != p.ask || !answers && !p.begun { // it has been dropped since, or asked for again
		return
	}
	had := p.since
	if fo.at.View.Covers(&had.View) {
		had.Merge(&fo.at)
	}
	switch {
	case !p.begun, answers && p.since.Covers(since):
		p.since = *since
	case !had.Covers(since):
		p.since.Merge(since)
		gap = true
	}
	if answers {
		if p.resuming {
			fo.resuming--
		}
		*p = part{begun: true, since: p.since}
	}
	if slices.ContainsFunc(t.parts, func(p part) bool { return !p.begun }) {
		return
	}
	t.ready, t.since = true, p.since
	for i := range t.parts {
		t.since.Merge(&t.parts[i].since)
	}
	if gap {
		fo.stream.breakTopic(t)
	}
}
