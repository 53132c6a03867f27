package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// staging holds a peer's new entries until they are on this disk, with Syncs.Always.
// To store an entry is to commit it, and whatever anyone has seen must be on two
// disks. So until the sync they count as still on the network.
//
// They are journalled without a Safe, and again once stored. If a loss of power
// takes the second record, the replica stores them when it starts.
type staging struct {
	// between is who sent them to whom. They are void once that has changed.
	between incarnations
	// entries follow on from the log, and syncs has the sync that each waits for.
	entries []mvcc.Raw
	syncs   []disk.SyncNumber
}

type incarnations struct{ epoch, sender, receiver uint64 }

// takeFirst removes the first n entries, and returns them as a run.
func (q *staging) takeFirst(n int) wire.Run {
	run := runOf(q.entries[:n:n])
	q.entries, q.syncs = q.entries[n:], q.syncs[n:]
	if len(q.entries) == 0 {
		q.entries = nil // frees those that were taken
	}
	return run
}

// runOf returns the run of consecutive entries.
func runOf(entries []mvcc.Raw) wire.Run {
	if len(entries) == 0 {
		return wire.Run{}
	}
	return wire.Run{Prev: entries[0].Seq() - 1, Last: entries[len(entries)-1].Seq(), Entries: entries}
}

// stagedFrom returns replica j's staged entries, less any that are void or have
// been stored, and the position at which they end.
func (s *group) stagedFrom(j int) (q *staging, end uint64) {
	q, firm := &s.staged[j], s.local().logs[j].firm
	between := incarnations{s.local().epoch, s.id.Members[j].Inc, s.inc()}
	if q.between != between || len(q.entries) > 0 && q.entries[0].Seq() > firm+1 {
		*q = staging{between: between}
	}
	if len(q.entries) > 0 {
		q.takeFirst(int(min(firm+1-q.entries[0].Seq(), uint64(len(q.entries)))))
	}
	return q, firm + uint64(len(q.entries))
}

// stage adds the new entries of a run from replica j's log, and returns them. It
// adds none if the run would leave a gap.
func (s *group) stage(j int, run *wire.Run, sync disk.SyncNumber) []mvcc.Raw {
	q, end := s.stagedFrom(j)
	if run.Prev > end || run.Last <= end || uint64(len(run.Entries)) != run.Last-run.Prev {
		return nil
	}
	fresh := run.Entries[end-run.Prev:]
	for _, e := range fresh {
		e = slices.Clone(e)
		e.SetSafe(0) // it follows one that is uncommitted here
		q.entries, q.syncs = append(q.entries, e), append(q.syncs, sync)
	}
	return q.entries[len(q.entries)-len(fresh):]
}

// receiveRun takes entries that replica j sent from its own log.
func (s *group) receiveRun(j int, run *wire.Run) {
	if !s.env.Syncs.Always {
		s.storeRun(j, run)
		return
	}
	q, end := s.stagedFrom(j)
	if run.Prev > end || len(q.entries) == 0 && committed(run) {
		s.storeRun(j, run) // which commits nothing
		return
	}
	s.journal.journalEntries(j, s.stage(j, run, s.env.Syncs.Next()))
}

// storeStaged stores the entries whose sync has ended.
func (s *group) storeStaged() {
	for _, j := range s.others() {
		q, _ := s.stagedFrom(j)
		n := slices.IndexFunc(q.syncs, func(sync disk.SyncNumber) bool { return !s.env.Syncs.Done(sync) })
		if n < 0 {
			n = len(q.syncs)
		}
		if n > 0 {
			run := q.takeFirst(n)
			s.storeRun(j, &run)
		}
	}
}

// recoverStaged deals with the entries that replay left staged. A complete copy may
// have acknowledged them, so it stores them, above all that it can have closed. Any
// other cannot know that their sender was not fenced.
func (s *group) recoverStaged(complete bool) {
	if s.env.Syncs.Always {
		s.history.stagedUntil = s.journal.ceiling
	}
	for _, j := range s.others() {
		q, _ := s.stagedFrom(j)
		run := q.takeFirst(len(q.entries))
		if !complete || len(run.Entries) == 0 {
			continue
		}
		s.history.restamped = true
		s.intake.take(s.home, j, &run, s.journal.ceiling+1)
	}
}
