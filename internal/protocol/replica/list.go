package replica

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// list returns the live keys from cursor on, as far as one step goes.
//
// A cursor is a position in hash order, so the steps of a listing may go to
// different replicas. Each step covers all of its range, settled or not, since the
// replicas settle a key at different times.
func (s *Replica) list(cursor uint64, view *mvcc.View, now stamp.Time, reply *wire.Reply) {
	keys := s.newCensus(view, s.findHeld)
	add := func(hash uint64, key []byte) {
		record, first := keys.find(hash, key)
		if !first || keyspace.Reserved(key) {
			return
		}
		// A commit record may set or delete a key that is marked.
		if marked := len(s.store.Marks(hash, key, &keys.soon, record.Version)) > 0; marked || mvcc.Live(&record, now) {
			reply.Values = append(reply.Values, wire.Value{Found: true, Bytes: key, Disputed: marked})
		}
	}
	end := cursor
	for more := true; more; more = end != 0 && len(keys.met) < listBatch {
		end = s.store.Scan(end, func(key []byte, _ mvcc.Record) { add(keyspace.Hash(key), bytes.Clone(key)) }) // finding it may replace its record
	}
	first, last := table.FirstHash(cursor), table.FirstHash(end)-1 // the last step ends at zero
	if s.spilled.MayShow(&keys.soon.At) {
		for _, key := range s.spilled.Keys(first, last) {
			add(keyspace.Hash(key), key)
		}
	}
	for e := range s.store.Unsettled() {
		if first <= e.Hash && e.Hash <= last {
			add(e.Hash, e.Key)
		}
	}
	reply.Cursor = end
}

// answerCount answers a wire.Count.
func (s *Replica) answerCount(upTo stamp.Time, view *mvcc.View, reply *wire.Reply) {
	if upTo == 0 {
		reply.Cursor = uint64(s.count(view))
		return
	}
	records := s.newCensus(view, s.store.Find)
	for mark, at := range s.store.CommitRecords() {
		if at > upTo {
			continue
		}
		key := mark.CommitKey()
		if record := records.show(keyspace.Hash(key), key); record.Flags&mvcc.Dead == 0 {
			reply.Safe = max(reply.Safe, at, mark.Version.Time)
		}
	}
}

// count returns the number of keys that have a value, expired or not. It takes no
// account of spilled entries, which it would have to read from disk.
func (s *Replica) count(view *mvcc.View) int {
	n, keys := s.store.Count(view), s.newCensus(view, s.store.Find)
	if keys.soon.At == view.At {
		return n
	}
	for e := range s.store.Unsettled() {
		if e.Origin != s.home || view.At.Covers(&e.Deps) || keyspace.Reserved(e.Key) {
			continue
		}
		if record, first := keys.find(e.Hash, e.Key); first {
			counted, _ := s.store.Find(e.Hash, e.Key, view)
			if counted.Flags&mvcc.Dead == 0 {
				n--
			}
			if record.Flags&mvcc.Dead == 0 {
				n++
			}
		}
	}
	return n
}

// census looks at many keys, each once, and sees in each what a fresh read would.
// That read would wait for the cut to pass a local write's dependencies. A listing
// shows no value and so adds no dependency, and can look ahead instead.
type census struct {
	store      *mvcc.Store
	lookUp     finder
	view, soon mvcc.View
	met        map[string]bool
}

type finder func(hash uint64, key []byte, view *mvcc.View) (mvcc.Record, *mvcc.Entry)

func (s *Replica) newCensus(view *mvcc.View, lookUp finder) *census {
	c := &census{store: s.store, lookUp: lookUp, view: *view, soon: *view, met: map[string]bool{}}
	c.soon.At = s.arrived(view)
	return c
}

// find returns a key's record, if this is the first time that it is asked for.
func (c *census) find(hash uint64, key []byte) (record mvcc.Record, first bool) {
	if c.met[string(key)] {
		return record, false
	}
	c.met[string(key)] = true
	return c.show(hash, key), true
}

func (c *census) show(hash uint64, key []byte) mvcc.Record {
	view := &c.view
	if c.store.Hides(hash, key, view, &c.soon.At) {
		view = &c.soon
	}
	record, _ := c.lookUp(hash, key, view)
	return record
}
