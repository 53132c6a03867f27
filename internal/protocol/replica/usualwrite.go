package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The short path of a write at its coordinator. It only ever logs. A write that might have to wait
// or be refused is spelt out as a Request, and so no rule for that is written here.
//
// Invariant: a write that is logged here would have been logged at once, and alike, by
// writeOnArrival, but for the age of the room. checkUsual asserts that.

// room is how much the replica's neighbours can take. That only paces writers, and is old
// news in any case, so one look at all their reports serves for roomLasts.
type room struct {
	until stamp.Time
	// headroom is their least. It is zero if one is full, or no peer is in touch.
	headroom int64
}

// Write is Serve for a usual write.
func (s *Replica) Write(from topology.NodeID, m *wire.UsualWrite) {
	w := &s.writes
	if !w.isCalm() || !w.logUsual(from, m) {
		s.env.Counters.Screened++
		req := &s.env.speltOut
		m.SpellOut(req)
		w.writeOnArrival(from, req)
		req.Keys[0], req.Write.Record.Value = nil, nil // they point into a batch
	}
}

// isCalm sums up the replica: it serves, holds no write back, and has room for another.
func (s *writes) isCalm() bool {
	if s.env.Mono >= s.room.until {
		full, headroom := s.neighbours.shardMemory()
		if full || s.neighbours.LivePeers() == 0 {
			headroom = 0
		}
		s.room = room{until: s.env.Mono + roomLasts, headroom: headroom}
	}
	return s.current && len(s.heldWrites) == 0 &&
		s.windowOpen() && s.group.unconfirmedBytes <= maxUnconfirmedBytes && s.env.admits(s.room.headroom)
}

// logUsual reports whether it has taken a write, of which nothing is special either.
func (s *writes) logUsual(from topology.NodeID, m *wire.UsualWrite) bool {
	born := m.Version.Time
	if s.env.Now-born > givenUpAfter || s.isOverdue(m.Until) || s.versions.tooOld(born) || born < m.Era || !s.env.Scopes.WritesAsUsual(m.Key, s.regions) {
		return false
	}
	if s.env.Scopes.HasHomes() && !s.decisions.takes(m.Key) {
		return false
	}
	// A cluster never forgets a restart from disks, and most have had one. The Gate then judges each write.
	req, troubled := &s.env.speltOut, !s.gate.Untroubled(m.Era)
	if troubled {
		m.SpellOut(req)
		verdict := s.gate.Check(req)
		if req.Keys[0], req.Write.Record.Value = nil, nil; verdict != recovery.Serve { // they point into a batch
			return false
		}
	}
	hash := keyspace.Hash(m.Key)
	var top mvcc.Record
	if m.Deletes || born <= s.store.DerivedUpTo() { // most sets need no lookup
		top, _ = s.store.FindIn(hash, m.Key, &mvcc.Everything, &s.env.decoded)
	}
	if born <= top.Version.Time && (top.Flags&mvcc.Filled != 0 || mvcc.Decided(&top)) || s.isCrowded(hash) { // it may be buried, or pooled
		return false
	}
	e := mvcc.Entry{Deps: m.Deps, Record: m.Record(), Key: m.Key, Homebound: true}
	if m.Deletes {
		if top.Flags&mvcc.Dead != 0 && !s.versions.mayDelete(m.Key) {
			return false
		}
		e.Expires = s.crossings.Latest()
	}
	if s.checkUsual(from, m); troubled {
		s.env.NoteDependent(req)
	}
	s.group.coordinate(&e)
	s.acks.await(writer{seq: e.Seq, node: from, id: m.ID, takesVouches: s.acks.wantsVouches(from)}, false)
	return true
}

// checkUsual asserts that no rule of the long path stands against a write that is about to be logged.
func (s *writes) checkUsual(from topology.NodeID, m *wire.UsualWrite) {
	if !invariants.Enabled {
		return
	}
	req, allowance := new(wire.Request), s.env.AbsentBytes
	m.SpellOut(req)
	s.env.AbsentBytes = 1 // a delete has taken its share
	refusal := s.screen(req)
	s.env.AbsentBytes = allowance
	if refusal != nil && refusal.Outcome != wire.Full && (refusal.Outcome != wire.Elsewhere || s.neighbours.LivePeers() > 0) {
		invariants.Broken("shard %d logs a usual write that is screened with outcome %d", s.shard, refusal.Outcome)
	}
	if _, backdated := s.backdated(from, req); backdated || s.isBuried(req) {
		invariants.Broken("shard %d logs a usual write that is backdated (%t) or buried", s.shard, backdated)
	}
}
