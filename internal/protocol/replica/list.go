package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// list returns the live keys from a position on, as far as one step goes.
//
// A position means the same at every replica, so the steps of a listing may go to
// different ones. Each step covers all of its range, settled or not, since the
// replicas settle a key at different times.
func (s *versions) list(position uint64, view *mvcc.View, now stamp.Time, reply *wire.Reply) {
	sight := readrule.Sight{Now: now, HidesBelow: s.gate.LastLoss(), Args: new(wire.ReadArgs)}
	reply.Position = s.visitPage(position, view, func(hash uint64, key []byte, record *mvcc.Record) {
		var value wire.Value
		sight.Show(&value, key, record)
		// A commit record may set or delete a key that is marked.
		if marked := len(s.ruled().Marks(hash, key, view, record.Version)) > 0; marked || value.Found {
			reply.Values = append(reply.Values, wire.Value{Found: true, Bytes: key, Hint: marked})
		}
	})
}

// visitPage visits each key of a step once, with the record that a read would show. It returns the next position.
func (s *versions) visitPage(position uint64, view *mvcc.View, visit func(hash uint64, key []byte, record *mvcc.Record)) (next uint64) {
	keys, next := s.page(position, view) // which has copies of settled keys, since finding one may replace its record
	met := map[string]bool{}
	for _, key := range keys {
		if !met[string(key)] && !keyspace.Reserved(key) && !keyspace.IsMessage(key) {
			met[string(key)] = true
			hash := keyspace.Hash(key)
			record, _ := s.ruled().Find(hash, key, view)
			visit(hash, key, &record)
		}
	}
	return next
}

// answerCount answers a wire.Count. It counts the keys that have a value, expired or not.
func (s *versions) answerCount(req *wire.Request, view *mvcc.View, reply *wire.Reply) {
	switch {
	case req.OpenUpTo != 0:
		s.findOpenCommits(req.OpenUpTo, view, reply)
	case req.Paged:
		reply.Position = s.visitPage(req.Position, view, func(_ uint64, _ []byte, record *mvcc.Record) {
			if record.Flags&mvcc.Dead == 0 {
				reply.Count++
			}
		})
	case s.store.SpillMayShow(view) || s.crossings.Any(), // the store's own count knows of neither
		s.countIsSlow():
		reply.Position = 1
	default:
		reply.Count = uint64(s.store.Count(view))
	}
}

// countIsSlow reports whether the store's own count would hold the node up. It looks a key up for each unsettled entry.
func (s *versions) countIsSlow() bool {
	const mostLookups, mostSteps = 1 << 15, 1 << 18
	_, unsettled, _ := s.store.Sizes()
	return unsettled > mostLookups || unsettled*s.store.LongestWalk() > mostSteps
}

func (s *versions) findOpenCommits(upTo stamp.Time, view *mvcc.View, reply *wire.Reply) {
	for mark, at := range s.store.CommitRecords() {
		if at > upTo {
			continue
		}
		key := mark.CommitKey()
		if record, _ := s.store.FindInMemory(keyspace.Hash(key), key, view); record.Flags&mvcc.Dead == 0 {
			reply.Safe = max(reply.Safe, at, mark.Version.Time)
		}
	}
}
