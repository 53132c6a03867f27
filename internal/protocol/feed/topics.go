package feed

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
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

// leave keeps the topic until a time.
func (st *seat) leave(until stamp.Time) {
	t, last := st.topic, len(st.topic.readers)-1
	t.readers[st.index], t.readers[last].index = t.readers[last], st.index
	t.readers[last], t.readers, t.until = nil, t.readers[:last], max(t.until, until)
}

// topics finds those that a key belongs to, with one lookup for each length of prefix.
type topics struct {
	keys, prefixes map[string]*topic
	// lengths are in order, and withLength counts the prefixes of each.
	lengths    []int
	withLength map[int]int
}

func (ts *topics) get(name wire.Topic) *topic {
	if name.Prefix {
		return ts.prefixes[name.Name]
	}
	return ts.keys[name.Name]
}

func (ts *topics) add(t *topic) {
	if ts.keys == nil {
		ts.keys, ts.prefixes, ts.withLength = map[string]*topic{}, map[string]*topic{}, map[int]int{}
	}
	if !t.Prefix {
		ts.keys[t.Name] = t
		return
	}
	ts.prefixes[t.Name] = t
	ts.withLength[len(t.Name)]++
	if at, has := slices.BinarySearch(ts.lengths, len(t.Name)); !has {
		ts.lengths = slices.Insert(ts.lengths, at, len(t.Name))
	}
}

func (ts *topics) remove(t *topic) {
	if !t.Prefix {
		delete(ts.keys, t.Name)
		return
	}
	delete(ts.prefixes, t.Name)
	if ts.withLength[len(t.Name)]--; ts.withLength[len(t.Name)] == 0 {
		ts.lengths = slices.DeleteFunc(ts.lengths, func(n int) bool { return n == len(t.Name) })
	}
}

// topicOf returns the first of a key's topics that found accepts, or nil.
func topicOf[T string | []byte](ts *topics, key T, found func(*topic) bool) *topic {
	if t := ts.keys[string(key)]; t != nil && found(t) {
		return t
	}
	for _, n := range ts.lengths {
		if n > len(key) {
			break
		}
		if t := ts.prefixes[string(key[:n])]; t != nil && found(t) {
			return t
		}
	}
	return nil
}

func anyTopic(*topic) bool { return true }
