package feed

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// session is another stream's follower, as the stream that feeds it sees it. Both sides count
// their messages, and end a session that has lost one.
type session struct {
	stream *stream
	node   topology.NodeID
	// frame is the shard that its frames name.
	frame keyspace.Shard
	id    uint64
	// heard and sent count messages.
	heard, sent uint64

	seats map[wire.Topic]*seat
	// order has the names of seats as they came, and some that have gone.
	order []wire.Topic
	// asks have yet to be answered, the oldest first.
	asks []*wire.Follow
	// next is what the next flush sends. Its last Changes are of lastBatch, and end with lastChange.
	next       wire.Fed
	lastBatch  *batch
	lastChange *wire.KeyChange
	told       wire.Position
	quickUntil stamp.Time
}

func everySession(*session) bool { return true }

func (f *Feed) onFollow(from topology.NodeID, shard keyspace.Shard, m *wire.Follow) {
	if m.End {
		for _, name := range [...]streamName{{ofReplica, shard}, {role: ofHub}} {
			if s := f.named[name]; s != nil {
				s.endSessions(func(se *session) bool { return se.node == from && se.id == m.Session })
			}
		}
		return
	}
	name := streamName{ofReplica, shard}
	if m.Hub {
		name = streamName{role: ofHub}
	}
	if !m.Hub && f.node.Replica(shard) == nil || f.topics+len(m.Add) > maxTopics || !f.stream(name).onFollow(from, shard, m) {
		if m.Session != 0 {
			f.send(from, shard, &wire.Fed{Session: m.Session, End: true})
			f.onFollow(from, shard, &wire.Follow{Session: m.Session, End: true})
		}
	}
}

// onFollow reports false if the session cannot go on.
func (s *stream) onFollow(from topology.NodeID, frame keyspace.Shard, m *wire.Follow) bool {
	for _, name := range m.Add {
		t := s.keptTopic(name, new(wire.Position)) // a hub wants all that the shards have
		if m.Session == 0 && keyspace.IsMessage(name.Name) {
			t.until = max(t.until, s.env.Mono+keepChannelsFor)
		} else if m.Session == 0 {
			t.until = s.env.Mono + keepFor
		}
	}
	if m.Session == 0 {
		return true
	}
	if m.Seq == 0 {
		s.sessions = append(s.sessions, &session{stream: s, node: from, frame: frame, id: m.Session, seats: map[wire.Topic]*seat{}})
	}
	i := slices.IndexFunc(s.sessions, func(se *session) bool { return se.node == from && se.id == m.Session })
	if i < 0 || s.sessions[i].heard != m.Seq {
		return false
	}
	se, ask := s.sessions[i], *m
	ask.Add, ask.Drop = slices.Clone(m.Add), slices.Clone(m.Drop)
	if se.heard, se.asks = se.heard+1, append(se.asks, &ask); m.Quick {
		se.quickUntil = s.env.Mono + quickFor
		s.hurry()
	}
	s.wake()
	return true
}

func (s *stream) endSessions(ends func(*session) bool) {
	s.sessions = slices.DeleteFunc(s.sessions, func(se *session) bool {
		if !ends(se) {
			return false
		}
		for _, name := range se.order {
			se.drop(name)
		}
		s.send(se.node, se.frame, &wire.Fed{Session: se.id, End: true})
		return true
	})
}

func (s *stream) flushSessions() {
	s.endSessions(func(se *session) bool { return !se.flush() })
}

func (se *session) drop(name wire.Topic) {
	if st := se.seats[name]; st != nil {
		st.leave(se.stream.env.Mono)
		delete(se.seats, name)
	}
}

// flush reports false if the follower has fallen too far behind.
func (se *session) flush() bool {
	s := se.stream
	for len(se.asks) > 0 && se.answer(se.asks[0]) {
		se.asks[0], se.asks = nil, se.asks[1:]
	}
	m := &se.next
	if len(se.seats) > 0 && (len(m.Begun) > 0 || s.beats(&se.told, &s.through, se.quickUntil)) {
		m.Through, se.told = s.through, s.through
	} else if len(m.Changes)+len(m.Begun) == 0 {
		return true
	}
	if se.node != s.env.Self && s.node.Queued(se.node) > maxQueuedBytes {
		return false
	}
	m.Session, m.Seq = se.id, se.sent
	s.send(se.node, se.frame, new(*m))
	se.next, se.lastBatch, se.lastChange, se.sent = wire.Fed{}, nil, nil, se.sent+1
	return true
}

// answer replays an ask's topics and seats the session at them, unless it must wait.
func (se *session) answer(ask *wire.Follow) bool {
	s := se.stream
	if !s.reaches(&s.through.View, ask.Have.View) {
		return false
	}
	asked, oldest := topics{}, everything
	for _, name := range ask.Add {
		t := s.keptTopic(name, new(wire.Position))
		if !t.ready || !s.reaches(&s.through.View, t.since.View) {
			return false
		}
		oldest.Limit(&t.since)
	}
	for _, name := range ask.Drop {
		se.drop(name)
	}
	for _, name := range ask.Add {
		if asked.get(name) == nil {
			asked.add(s.index.get(name))
		}
		if se.seats[name] == nil {
			se.seats[name], se.order = s.index.get(name).seat(se), append(se.order, name)
		}
	}
	if len(se.order) > 2*len(se.seats)+topicsTogether {
		se.tidyOrder()
	}
	if len(ask.Add) == 0 {
		return true
	}
	mostBytes := MaxReplayBytes
	if ask.From == (wire.Position{}) { // a hub asks every shard at once, and can pass on only so much of it all
		mostBytes = min(mostBytes, 2*mostBytes/s.env.Map.Shards)
	}
	oldest.Merge(&ask.From) // so that a new topic costs no search of other topics' changes
	found, since := s.log.replay(&oldest, mostBytes, func(key string) bool { return topicOf(&asked, key, anyTopic) != nil })
	se.next.Changes, se.lastBatch = append(se.next.Changes, found...), nil
	for _, name := range ask.Add {
		begun := wire.Begun{Topic: name, Since: since, Ask: ask.Seq + 1}
		begun.Since.Merge(&s.index.get(name).since)
		se.next.Begun = append(se.next.Begun, begun)
	}
	return true
}

func (se *session) tidyOrder() {
	met := map[wire.Topic]bool{}
	se.order = slices.DeleteFunc(se.order, func(name wire.Topic) bool {
		again := met[name]
		met[name] = true
		return again || se.seats[name] == nil
	})
}

func (se *session) take(b *batch, ch *wire.KeyChange) {
	if se.lastBatch != b {
		se.next.Changes = append(se.next.Changes, wire.Changes{At: b.At, Token: b.Token, Era: b.Era, Replayed: b.Replayed})
	} else if se.lastChange == ch {
		return
	}
	last := &se.next.Changes[len(se.next.Changes)-1]
	last.List, se.lastBatch, se.lastChange = append(last.List, *ch), b, ch
}

func (se *session) lacks(t *topic) {
	se.next.Begun = append(se.next.Begun, wire.Begun{Topic: t.Topic, Since: t.since})
}
