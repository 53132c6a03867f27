package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A watermark trails the writes, so the last ones in a journal depend on times that no
// watermark in it covers. A dependency check would take them for dependents of lost writes, even
// if no journal had lost a byte.
//
// So a node is a Lamport clock: it stamps its writes above all that the entries in its
// journal depend on. Wherever that journal is cut off, it then has every write that the
// node coordinated up to there. Every write has one coordinator, so three journals have
// all of the group's writes up to the earliest of their ends.

// noteLogged takes the local time that an entry of this region depends on, as that goes into
// the journal or comes out of it.
func (s *journal) noteLogged(past stamp.Time) { s.env.loggedPast = max(s.env.loggedPast, past) }

// journalEnd returns a time that the replica's next write must be stamped above. The
// ceiling keeps a peer's wrong clock from moving stamps far.
func (s *journal) journalEnd() stamp.Time { return min(s.env.loggedPast, s.ceiling) }

// replayJournalEnd works out wire.Answer.Coordinated. Only a replica that was active
// has what its predecessors coordinated, and a refounding may drop what is uncommitted.
func (s *journal) replayJournalEnd() {
	if s.history.end != (wire.End{}) || !s.id.Complete {
		s.coordinated = s.history.end.Coordinated
		return
	}
	s.coordinated = s.journalEnd()
	if own := s.own(); own.last > own.firm {
		s.coordinated = min(s.coordinated, own.after(own.firm)[0].From()-1)
	}
}
