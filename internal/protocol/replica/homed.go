package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Only a homed key's home logs its writes; see topology.Mode. Any other replica answers wire.Raise, behind
// the table that says where to go. An atomic write that has committed may be finished anywhere.

// takes reports whether this region may log a write of a key now.
func (s *decisions) takes(key []byte) bool {
	home, homed := s.env.Scopes.WrittenIn(key)
	if !homed {
		return true
	}
	moved := s.env.Scopes.Moved(key)
	return home == s.home && (moved == nil || s.decider.Released(moved))
}

// takesRecord is takes for a record, which may commit an atomic write.
func (s *decisions) takesRecord(key []byte, r *mvcc.Record) bool {
	if _, commits := mvcc.MarkOfCommit(key); !commits || r.Flags&mvcc.Dead != 0 {
		return s.takes(key)
	}
	changes, _ := wire.DecodeChanges(r.Value)
	return !slices.ContainsFunc(changes, func(ch wire.Change) bool { return !s.takes(ch.Key) })
}

// misdirected reports whether a write is to be sent back. A decision is left to its decider.
func (s *writes) misdirected(req *wire.Request) bool {
	step := req.Write.Step
	return s.env.Scopes.HasHomes() && step != wire.DecideStep && step != wire.ApplyStep && !s.decisions.takesRecord(req.Keys[0], &req.Write.Record)
}

// HearHomes follows each new table. A write that was logged before, and that no peer has confirmed yet, may be missing from a poll
// that its key's home has made. So it is not acknowledged here, and its gateway sends it to that home.
func (s *Replica) HearHomes() {
	if s.env.Scopes.HasHomes() {
		s.acks.dropWriters(func(e *mvcc.Entry) bool { return !s.decisions.takesRecord(e.Key, &e.Record) })
	}
}

// HomesStatus reports whether the shard is known to have made decisions here, and whether some of its keys are on their way to this home.
func (s *Replica) HomesStatus() (decided, awaited bool) {
	d := s.decisions.decider
	return d.InUse(), s.phase == wire.Active && d.Awaited()
}
