package replica

import (
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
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
	// passed are the entries that wait for CatchUp to settle them. They may lie in the journal's batches.
	passed []mvcc.Raw
}

func (s *intake) forget() {
	s.passed, s.spilledDue = nil, stamp.Vector{}
}

// takeAdmitted returns how many entries have come since the last call.
func (s *intake) takeAdmitted() (n int) {
	n, s.admitted = s.admitted, 0
	return n
}

// take adds a run of committed entries to a log, unless it would leave a gap. Those that have no
// Safe are committed by being stored here, and get a stamp no earlier than late.
func (s *intake) take(r stamp.Region, j int, run *wire.Run, late stamp.Time) bool {
	l := &s.origins[r].logs[j]
	if run.Prev > l.firm {
		return false
	}
	fresh := run.Entries
	for len(fresh) > 0 && fresh[0].Seq() <= l.firm {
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
	if s.putsOff() {
		fresh = s.bypassLog(r, j, fresh)
	}
	for _, e := range fresh {
		e = l.put(s.origins[r].clone(e))
		if e.SetLog(r, uint8(j+1)); e.Safe() == 0 {
			e.SetSafe(max(e.From(), late))
		}
		if r == s.home {
			s.journal.noteLogged(e.Dep(r))
		}
	}
	logged := wire.Run{Prev: l.firm, Last: run.Last, Entries: l.after(l.firm)[:len(fresh)]}
	s.journal.note(s.journal.logRecord(r, j, logged))
	// Peers count on what this one reports of the group's logs, as their third copy.
	s.env.Promised = s.env.Promised || r == s.home
	l.confirm(run.Last, logged.Entries)
	s.admitRun(r, logged.Entries)
	s.env.WroteAt = s.env.Mono
	if r == s.home {
		s.env.Batch += len(fresh)
	}
	return true
}

// bypassLog admits the first entries of a replayed run that have settled, and that the log
// would drop at once. It copies none of them, and returns the rest.
func (s *intake) bypassLog(r stamp.Region, j int, entries []mvcc.Raw) []mvcc.Raw {
	l := &s.origins[r].logs[j]
	for ; len(entries) > 0 && len(l.entries) == 0; entries = entries[1:] {
		e := entries[0]
		if e.Safe() == 0 || e.Safe() > s.later.purged-logSlack || e.Origin() != r || int(e.Coordinator()) != j+1 || !s.putOffPassed(e) {
			break
		}
		if l.base, l.firm, l.last = e.Seq(), e.Seq(), e.Seq(); r == s.home {
			s.journal.noteLogged(e.Dep(r))
		}
	}
	return entries
}

// putOffPassed admits a replayed entry that can go straight to the table, and reports whether it can.
func (s *intake) putOffPassed(logged mvcc.Raw) bool {
	if !s.store.Passed(logged) {
		return false
	}
	e := &s.env.decoded
	logged.Decode(e)
	s.passed = append(s.passed, logged)
	s.env.Incoming += e.Bytes()
	s.noteEntry(e)
	return true
}

// putPassed settles those entries.
func (s *intake) putPassed() {
	s.store.PutPassed(s.passed)
	clear(s.passed)
	s.passed = s.passed[:0]
}

// admitRun is admit for entries of region r's logs. A plain one takes the short path while
// plainRoom lasts: it is not decoded, and the store keeps only its place in the log.
func (s *intake) admitRun(r stamp.Region, entries []mvcc.Raw) {
	if len(entries) == 0 {
		return
	}
	var deps stamp.Vector
	room := s.plainRoom(r)
	for _, e := range entries {
		version, bytes := e.Version(), e.Bytes()
		if room <= 0 || !e.Plain() || mvcc.Blank(version) || e.Flags() == mvcc.Dead && e.Expires() < s.crossings.Latest() {
			if !s.putsOff() || !s.putOffPassed(e) {
				s.admit(e.Entry())
				room = s.plainRoom(r)
			}
			continue
		}
		room -= bytes
		if s.env.Tuning.Has(nodeview.ChainEntries) {
			s.store.Add(e.Entry())
		} else {
			s.store.Take(e, keyspace.Hash(e.Key()))
		}
		s.env.Incoming += bytes
		s.noteWritten(e.From(), len(e))
		e.Deps(&deps)
		s.note(r, e.From(), e.Safe(), version.Time, version.Time, &deps)
	}
}

// plainRoom is the summary of all that admit asks of a plain entry of region r. It returns
// how many bytes of those can go to the store with no question.
func (s *intake) plainRoom(r stamp.Region) int64 {
	switch {
	case s.env.PutsOff, s.crossings.Any(), s.env.Tuning.Has(nodeview.DecodeEntries):
		return 0
	case r == s.home, s.env.Scratch == nil:
		return math.MaxInt64
	}
	_, _, unsettled := s.store.Sizes()
	return min(max(s.env.UnsettledBytes, s.env.LentBytes)-unsettled, s.env.ArenaBytes-s.env.Arenas.Bytes()-s.env.Incoming)
}

// admit makes a committed entry known to reads.
func (s *intake) admit(e *mvcc.Entry) {
	s.hold(e)
	s.noteEntry(e)
}

func (s *intake) noteEntry(e *mvcc.Entry) {
	if mvcc.Unranked(&e.Record) {
		s.leases.end(e.Hash)
	}
	rank := e.Rank().Time
	s.note(e.Origin, e.From, e.Safe, max(rank, mvcc.RetimedAt(&e.Record)), max(rank, mvcc.Reached(&e.Record)), &e.Deps)
}

// note takes the times of an entry that is admitted. Its versions go up to ranked, and a session that reads it comes to reached.
func (s *intake) note(origin stamp.Region, from, safe, ranked, reached stamp.Time, deps *stamp.Vector) {
	s.checkAdmitted(from, safe)
	s.versions.leads.add(ranked, min(from, s.env.Now)) // in case the stamp's clock is fast
	s.admitted++
	s.batch++
	s.env.Restarts.Depended.Merge(deps)
	if origin == s.home {
		s.commits++
		s.tally.past.Merge(deps)
		s.tally.past.Raise(origin, safe)
		s.tally.now = max(s.tally.now, reached)
		s.history.noteStamp(safe)
		// A stamp may pass the replica's ceiling before its closed time does.
		s.env.Restarts.Ceiling = max(s.env.Restarts.Ceiling, safe)
	}
}

func (s *intake) TakeCommits() (n uint64) {
	n, s.commits = s.commits, 0
	return n
}
