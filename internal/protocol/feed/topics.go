package feed

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// topic is a key or a prefix in one stream.
type topic struct {
	wire.Topic
	// ready says that the stream has all its changes after since.
	ready bool
	since wire.Position
	// wanted is from where the followers have asked for them. Parts has an element for each follower.
	wanted wire.Position
	parts  []part

	readers []*seat
	// kept says that the followers have all three nodes log it, whether or not it has a session there.
	kept bool
	// until is how long it stays with no reader, and lookAt when that is next checked.
	until, lookAt stamp.Time
}

// seat is one reader's place among those of a topic.
type seat struct {
	reader reader
	topic  *topic
	index  int
}

func (t *topic) seat(r reader) *seat {
	st := &seat{reader: r, topic: t, index: len(t.readers)}
	t.readers = append(t.readers, st)
	return st
}

func (st *seat) leave(now stamp.Time) {
	t, last := st.topic, len(st.topic.readers)-1
	t.readers[st.index], t.readers[last].index = t.readers[last], st.index
	t.readers[last], t.readers, t.until = nil, t.readers[:last], max(t.until, now+idleFor)
}

// topics finds those that a key belongs to.
type topics struct {
	keys map[string]*topic
	// A message belongs only to those of channels, and any other key to none of them.
	prefixes, ends, channels prefixes
}

// prefixes takes one lookup for each length.
type prefixes struct {
	named map[string]*topic
	// lengths are in order, and withLength counts the prefixes of each.
	lengths    []int
	withLength map[int]int
}

// kin returns those that a prefix is kept with.
func (ts *topics) kin(name wire.Topic) *prefixes {
	switch {
	case name.Ends:
		return &ts.ends
	case keyspace.IsMessage(name.Name):
		return &ts.channels
	}
	return &ts.prefixes
}

func (ts *topics) get(name wire.Topic) *topic {
	if name.Prefix {
		return ts.kin(name).named[name.Name]
	}
	return ts.keys[name.Name]
}

func (ts *topics) add(t *topic) {
	if !t.Prefix {
		if ts.keys == nil {
			ts.keys = map[string]*topic{}
		}
		ts.keys[t.Name] = t
		return
	}
	ps := ts.kin(t.Topic)
	if ps.named == nil {
		ps.named, ps.withLength = map[string]*topic{}, map[int]int{}
	}
	ps.named[t.Name] = t
	ps.withLength[len(t.Name)]++
	if at, has := slices.BinarySearch(ps.lengths, len(t.Name)); !has {
		ps.lengths = slices.Insert(ps.lengths, at, len(t.Name))
	}
}

func (ts *topics) remove(t *topic) {
	if !t.Prefix {
		delete(ts.keys, t.Name)
		return
	}
	ps := ts.kin(t.Topic)
	delete(ps.named, t.Name)
	if ps.withLength[len(t.Name)]--; ps.withLength[len(t.Name)] == 0 {
		ps.lengths = slices.DeleteFunc(ps.lengths, func(n int) bool { return n == len(t.Name) })
	}
}

// topicOf returns the first of a key's topics that found accepts, or nil.
func topicOf[T string | []byte](ts *topics, key T, found func(*topic) bool) *topic {
	if keyspace.IsMessage(key) {
		return prefixOf(&ts.channels, key, found)
	}
	if t := ts.keys[string(key)]; t != nil && found(t) {
		return t
	}
	if t := prefixOf(&ts.prefixes, key, found); t != nil {
		return t
	}
	return prefixOf(&ts.ends, key, found)
}

func prefixOf[T string | []byte](ps *prefixes, key T, found func(*topic) bool) *topic {
	for _, n := range ps.lengths {
		if n > len(key) {
			break
		}
		if t := ps.named[string(key[:n])]; t != nil && found(t) {
			return t
		}
	}
	return nil
}

func anyTopic(*topic) bool { return true }

func wantsSets(t *topic) bool { return !t.Ends }
