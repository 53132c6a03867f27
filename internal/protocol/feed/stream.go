package feed

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// role says what feeds a stream, and who reads it.
type role uint8

const (
	// ofReplica and ofHub are read by sessions. A source feeds the one, and a follower of each shard the other.
	ofReplica role = iota
	ofHub
	// ofKeys and ofPrefixes are read by watches. Each has one follower: of a shard, or of the hub.
	ofKeys
	ofPrefixes
)

type streamName struct {
	role  role
	shard keyspace.Shard
}

// reader is a session, a watch or an interest.
type reader interface {
	// take is given each change of the reader's topics, once for each topic that has it.
	take(b *batch, ch *wire.KeyChange)
	// lacks says that a topic has a gap, which ends at its since.
	lacks(t *topic)
}

// stream is described in the package's comment.
type stream struct {
	*Feed
	streamName

	index topics
	// all has the topics in the order of their lookAt.
	all     []*topic
	log     log
	through wire.Position

	// quickUntil is how long it keeps the quickBeat.
	quickUntil stamp.Time

	source    *source
	followers []*follower
	sessions  []*session
	// woken says that it is in the Feed's due.
	woken, closed bool
}

// stream returns the one of that name, which it makes if need be.
func (f *Feed) stream(name streamName) *stream {
	if s := f.named[name]; s != nil {
		return s
	}
	s := &stream{Feed: f, streamName: name}
	switch name.role {
	case ofReplica:
		s.source = &source{stream: s}
	case ofHub:
		for _, shard := range f.gateway.RegionsShards() {
			s.follow(shard)
		}
	case ofKeys:
		s.follow(name.shard)
	case ofPrefixes:
		s.follow(keyspace.Shard(f.env.Map.Shards - 1))
	}
	f.named[name], f.streams = s, append(f.streams, s)
	return s
}

// close ends a stream that has no watch.
func (f *Feed) close(s *stream) {
	s.endSessions(everySession)
	if s.closed = true; s.source != nil {
		s.source.stop()
	}
	for _, fo := range s.followers {
		fo.leave()
	}
	f.topics, f.logBytes = f.topics-len(s.all), f.logBytes-s.log.bytes
	delete(f.named, s.streamName)
	f.streams = slices.DeleteFunc(f.streams, func(other *stream) bool { return other == s })
}

func (s *stream) wake() {
	if !s.woken {
		s.woken, s.due = true, append(s.due, s)
	}
}

// hurry has the stream's position move at the quickBeat for a while.
func (s *stream) hurry() {
	if s.quickUntil-s.env.Mono > quickFor/2 {
		return
	}
	s.quickUntil = s.env.Mono + quickFor
	for _, fo := range s.followers {
		fo.hurries = true
	}
	s.wake()
}

// beats reports whether a position has moved far enough to be told of, given how long its reader is in a hurry.
func (f *Feed) beats(from, to *wire.Position, quickUntil stamp.Time) bool {
	every := beat
	if f.env.Mono < quickUntil {
		every = quickBeat
	}
	return to.View[f.home]/every > from.View[f.home]/every
}

// topic returns the stream's of that name, and keeps it for a while. A new one is asked for from a position.
func (s *stream) topic(name wire.Topic, from *wire.Position) *topic {
	t := s.index.get(name)
	if t == nil {
		t = &topic{Topic: name, lookAt: s.env.Mono + idleFor, parts: make([]part, len(s.followers))}
		s.index.add(t)
		s.all, s.topics = append(s.all, t), s.topics+1
		if s.fetch(t, from); s.source != nil {
			s.source.unbegun = append(s.source.unbegun, t)
		}
	}
	t.until = max(t.until, s.env.Mono+idleFor)
	return t
}

// keptTopic is topic, for readers that are to outlast the node that feeds them, or to resume.
func (s *stream) keptTopic(name wire.Topic, from *wire.Position) *topic {
	t := s.topic(name, from)
	for i := 0; !t.kept && i < len(s.followers); i++ {
		s.followers[i].keeps = append(s.followers[i].keeps, name)
		s.wake()
	}
	t.kept = true
	return t
}

// fetch asks the followers for a topic's changes from a position on.
func (s *stream) fetch(t *topic, from *wire.Position) {
	t.wanted = *from
	for _, fo := range s.followers {
		fo.want(t)
	}
}

func (s *stream) tick() {
	s.dropIdleTopics()
	if len(s.all) == 0 {
		s.close(s)
		return
	}
	for len(s.log.batches) > 0 && s.log.batches[0].loggedAt < s.env.Mono-logFor {
		s.logBytes -= s.log.dropOldest()
	}
	if s.source != nil {
		s.source.tick()
	}
	for _, fo := range s.followers {
		fo.tick()
	}
}

func (s *stream) dropIdleTopics() {
	for n := 0; n < topicsTogether && len(s.all) > 0 && s.all[0].lookAt <= s.env.Mono; n++ {
		t := s.all[0]
		s.all[0], s.all = nil, s.all[1:]
		if len(t.readers) > 0 || t.until > s.env.Mono {
			t.lookAt, s.all = s.env.Mono+idleFor, append(s.all, t)
			continue
		}
		s.index.remove(t)
		if s.topics--; s.source != nil {
			s.source.forgetStates(t)
		}
		for _, fo := range s.followers {
			fo.drop(t)
		}
	}
}

func (s *stream) flush() {
	if s.woken = false; s.closed {
		return
	}
	if s.source != nil {
		s.source.endStep()
	}
	for i, fo := range s.followers {
		if fo.flush(); i == 0 {
			s.through = fo.at
		}
		s.through.Limit(&fo.at)
	}
	s.flushSessions()
}

// publish logs changes, and gives them to their readers.
func (s *stream) publish(changes *wire.Changes) {
	b := s.log.add(changes, s.env.Mono)
	s.logBytes += b.bytes
	for i := range b.List {
		topicOf(&s.index, b.List[i].Key, func(t *topic) bool {
			if t.Ends && b.List[i].Kind == wire.ChangeSet {
				return false
			}
			for _, st := range t.readers {
				st.reader.take(b, &b.List[i])
			}
			return false
		})
	}
	// A log gives way only while it has more than its share.
	for most := int(min(s.Room, maxLogBytes)); s.logBytes > most && s.log.bytes > most/len(s.streams); {
		s.logBytes -= s.log.dropOldest()
	}
	s.wake()
}

// breakTopic tells a topic's readers that it has a gap.
func (s *stream) breakTopic(t *topic) {
	for _, st := range slices.Clone(t.readers) { // some leave
		st.reader.lacks(t)
	}
	s.wake()
}
