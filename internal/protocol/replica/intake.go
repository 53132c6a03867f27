package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// intake puts committed entries into the logs, and into the store or on disk.
type intake struct {
	intakeUses

	tally tally
	// commits is what TakeCommits will return.
	commits uint64
	// admitted counts the entries that came since the last tick.
	admitted int
	// spilledDue covers what every entry that was spilled waits for.
	spilledDue stamp.Vector

	// During a replay:

	// later is what a Meta that is yet to be replayed says.
	later struct {
		horizon stamp.Vector
		purged  stamp.Time
	}
	// batch counts the entries that it has admitted since it last settled early.
	batch int
	// passed are the entries that wait for CatchUp to settle them.
	passed []*mvcc.Entry
}

func (s *intake) forget() {
	s.passed, s.spilledDue = nil, stamp.Vector{}
}

// takeAdmitted returns how many entries have come since the last call.
func (s *intake) takeAdmitted() (n int) {
	n, s.admitted = s.admitted, 0
	return n
}

// putOffPassed takes a Lent entry that can go straight to the table, or else makes it one to keep.
func (s *intake) putOffPassed(e *mvcc.Entry) bool {
	if !s.store.Passed(e) {
		e.Keep()
		return false
	}
	s.passed = append(s.passed, e)
	s.env.Incoming += e.Bytes()
	return true
}

// take adds a run of committed entries to a log, unless it would leave a gap.
func (s *intake) take(r stamp.Region, j int, run *wire.Run) bool {
	l := &s.origins[r].logs[j]
	if run.Prev > l.firm {
		return false
	}
	fresh := run.Entries
	for len(fresh) > 0 && fresh[0].Seq <= l.firm {
		fresh = fresh[1:]
	}
	s.env.Counters.Taken += uint64(len(fresh))
	s.env.Counters.Repeated += uint64(len(run.Entries) - len(fresh))
	if run.Last <= l.firm {
		return true
	}
	if uint64(len(fresh)) != run.Last-l.firm {
		l.dropUncommitted()
		l.holes = run.Last
	}
	logged := wire.Run{Prev: l.firm, Last: run.Last, Entries: fresh}
	if run.Prev == l.firm {
		logged.Encoded = run.Encoded
	}
	s.store.ExpectNow(fresh)
	s.journal.note(s.journal.logRecord(r, j, logged))
	// Peers count on what this one reports of the group's logs, as their third copy.
	s.env.Promised = s.env.Promised || r == s.home
	for _, e := range fresh {
		e.Origin, e.Coordinator = r, uint8(j+1)
		l.put(e)
		s.journal.noteLogged(e)
	}
	l.firm, l.last = run.Last, max(l.last, run.Last)
	for _, e := range fresh {
		s.admit(e)
	}
	s.env.WroteAt = s.env.Mono
	if r == s.home {
		s.env.Batch += len(fresh)
	}
	return true
}

// admit makes a committed entry known to reads.
func (s *intake) admit(e *mvcc.Entry) {
	s.checkAdmitted(e)
	s.versions.leads.addEntry(e, s.env.Now)
	s.hold(e)
	if mvcc.Unranked(&e.Record) {
		s.leases.end(e.Hash)
	}
	s.admitted++
	s.batch++
	s.env.Restarts.Depended.Merge(&e.Deps)
	if e.Origin == s.home {
		s.commits++
		s.tally.add(e)
		s.history.noteStamp(e.Safe)
		// A stamp may pass the replica's ceiling before its closed time does.
		s.env.Restarts.Ceiling = max(s.env.Restarts.Ceiling, e.Safe)
	}
}

func (s *intake) TakeCommits() (n uint64) {
	n, s.commits = s.commits, 0
	return n
}
