package replica

import (
	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// writer is a request whose entry waits for its acknowledgement.
type writer struct {
	seq  uint64
	node topology.NodeID
	id   uint64
}

// maxUnconfirmedBytes bounds the own entries that no peer has yet. Beyond it a
// write would only time out, be sent again, and lengthen the queue.
const maxUnconfirmedBytes = 8 << 20

func (s *Replica) write(from topology.NodeID, req *wire.Request) {
	record, key := req.Record, req.Keys[0]
	fill := record.Flags&mvcc.Filled != 0
	born := record.Version.Time
	if fill {
		born = req.Now
		s.recall(keyspace.Hash(key))
	}
	full, brimming := s.shardMemory()
	switch {
	case !s.current || s.LivePeers() == 0:
		s.refuse(from, req.ID, wire.Elsewhere)
		return
	case s.lost(req): // it would be visible without what it depends on
		s.refuse(from, req.ID, wire.Lost)
		return
	case s.doubted(req), s.unconfirmedBytes > maxUnconfirmedBytes:
		s.refuse(from, req.ID, wire.Elsewhere)
		return
	case born < max(s.closed-s.env.Tuning.Grace, s.lastLoss()):
		s.refuse(from, req.ID, wire.TooOld)
		return
	case record.Flags&mvcc.Dead == 0 && full:
		s.refuse(from, req.ID, wire.Full)
		return
	case record.Flags&mvcc.Dead == 0 && brimming:
		s.refuse(from, req.ID, wire.Behind)
		return
	case record.Flags&mvcc.Dead != 0 && !s.mayDelete(key):
		s.refuse(from, req.ID, wire.Throttled)
		return
	case s.store.Crowded(key):
		s.refuse(from, req.ID, wire.Crowded)
		return
	}
	if fill && s.fillHasLost(key, &record) {
		if mvcc.RevisionOf(&record) == 0 {
			s.refuse(from, req.ID, wire.OK)
			return
		}
		record = mvcc.LostFill(&record) // its session now knows of that revision
	}
	e := &mvcc.Entry{Deps: req.Cut, Record: record, Homebound: req.Homebound}
	e.Own(key, record.Value)
	s.coordinate(e)
	s.writers = append(s.writers, writer{seq: e.Seq, node: from, id: req.ID})
}

// mayDelete reports whether key has a value, or else takes its tombstone out of the
// allowance for absent keys.
func (s *Replica) mayDelete(key []byte) bool {
	record, _ := s.findHeld(keyspace.Hash(key), key, &mvcc.Everything)
	if record.Flags&mvcc.Dead == 0 {
		return true
	}
	if s.env.AbsentBytes <= 0 {
		return false
	}
	s.env.AbsentBytes -= int64(table.Footprint(key, &record))
	return true
}

// coordinate appends e to the replica's own log. Nobody sees it until a peer has it.
func (s *Replica) coordinate(e *mvcc.Entry) {
	own := s.own()
	e.From = max(s.env.Now, s.closed+1, s.lastFrom+1, e.Deps.Max()+1)
	e.Seq, e.Origin, e.Coordinator, s.lastFrom = own.last+1, s.home, uint8(s.id.Replica+1), e.From
	if e.Flags&mvcc.Dead != 0 {
		e.Expires = max(e.Expires, s.env.Now)
	}
	own.put(e)
	s.unconfirmedBytes += e.Bytes()
	s.journal(s.logRecord(s.home, s.id.Replica, wire.Run{Prev: e.Seq - 1, Last: e.Seq, Entries: own.after(e.Seq - 1)}))
	s.env.WroteAt = s.env.Mono
	s.wake()
}

// commit takes a peer's acknowledgement of the own log up to position through.
func (s *Replica) commit(through uint64, late stamp.Time) {
	own := s.own()
	if through <= own.firm {
		return
	}
	s.env.acked = wire.Acked{Through: through, Late: late}
	s.note(&s.env.acked)
	entries := own.after(own.firm)[:through-own.firm]
	own.firm = through
	answered := 0
	for _, e := range entries {
		e.Safe = max(e.From, late)
		s.unconfirmedBytes = max(s.unconfirmedBytes-e.Bytes(), 0)
		s.admit(e)
		if answered < len(s.writers) && s.writers[answered].seq == e.Seq {
			s.acknowledge(s.writers[answered], e.Safe)
			answered++
		}
	}
	s.writers = s.writers[:copy(s.writers, s.writers[answered:])]
}

// standIn commits a version in the replica's own name, for reads of its key to
// show in place of one that they must not.
func (s *Replica) standIn(original *mvcc.Entry) *mvcc.Entry {
	key := original.Key
	e := &mvcc.Entry{Deps: original.Deps, Record: original.Original()}
	e.Own(key, e.Value)
	s.coordinate(e)
	if s.standIns == nil {
		s.standIns = map[string][]*mvcc.Entry{}
	}
	s.standIns[string(key)] = append(s.standIns[string(key)], e)
	return e
}

// standInFor returns the key's stand-in of a version, if there is one.
func (s *Replica) standInFor(key []byte, version stamp.Version) *mvcc.Entry {
	for _, e := range s.standIns[string(key)] {
		if e.Version == version {
			return e
		}
	}
	return nil
}

// retireStandIns forgets those that every read now finds by itself.
func (s *Replica) retireStandIns() {
	for key, entries := range s.standIns {
		for len(entries) > 0 && entries[0].Safe != 0 && entries[0].Safe <= s.store.Horizon[s.home] {
			entries = entries[1:]
		}
		if s.standIns[key] = entries; len(entries) == 0 {
			delete(s.standIns, key)
		}
	}
}

// shardMemory reports whether any replica of the shard, in any region that is in
// touch, is full, and whether any is brimming.
func (s *Replica) shardMemory() (full, brimming bool) {
	full, brimming = s.groupMemory()
	for r := range s.remotes {
		if f := &s.origins[r].feed; s.env.Mono-f.farAt < stamp.Second {
			full, brimming = full || f.far.Full, brimming || f.far.Brimming
		}
	}
	return full, brimming
}

// groupMemory is shardMemory for this region alone.
func (s *Replica) groupMemory() (full, brimming bool) {
	full, brimming = s.env.Full, s.env.Brimming
	for _, j := range s.others() {
		if p := &s.peers[j]; s.env.Mono-p.heard < stamp.Second {
			full, brimming = full || p.progress.Full, brimming || p.progress.Brimming
		}
	}
	return full, brimming
}
