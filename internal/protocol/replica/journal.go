package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// journal is a replica's use of its node's. Everything that the replica vouches for
// is journalled before anyone hears of it, so a replica whose journal is whole can
// carry on as if it had only been paused.
type journal struct {
	journalUses

	// ceiling is journalled ahead of closed, which then needs no write of its own.
	ceiling stamp.Time
	// savedWatermark and journalledStable are as last journalled.
	savedWatermark   stamp.Vector
	journalledStable stamp.Time
	// journalledRemote is what TakeWatermark last returned.
	journalledRemote stamp.Vector
	// savedStable is what a whole journal would show. Others are told only that, or
	// they could purge past it, and the replica would drop a complete copy as too old.
	savedStable stamp.Time
	// lastFrom is the stamp of the last entry of the replica's own log, or a later one that
	// a writer has been told.
	lastFrom stamp.Time
	// stoppedUnder, unless zero, is the ceiling for wire.Answer.Stopped.
	stoppedUnder stamp.Time
	// coordinated is for wire.Answer.Coordinated; see journalend.go.
	coordinated stamp.Time
	// exact is for wire.Answer.Exact.
	exact bool

	points syncPoints
	synced syncedWatermark
	// recorded is the sync that covers the replica's becoming active.
	recorded disk.SyncNumber
	// savedUptime is the digest of the node's uptime as last journalled.
	savedUptime stamp.Time
	shown
	slowDisks
}

// promise records something that the replica is about to vouch for.
func (s *journal) promise(m wire.Message) {
	s.note(m)
	s.env.Promised = true
	s.guard(m)
}

// note records something that other replicas could tell this one again, and that
// can therefore wait for a later write.
func (s *journal) note(m wire.Message) {
	if s.started {
		s.env.Journal.Put(s.shard, m)
	}
}

// journalStep drops from a step of a copy the records that the store holds, and so the
// journal too, and records the rest. A replica that copies after a restart has nearly all.
func (s *journal) journalStep(step *wire.State) {
	step.Records = slices.DeleteFunc(slices.Clone(step.Records), func(r wire.KeyRecord) bool {
		return !s.store.Lacks(r.Key, &r.Record)
	})
	s.promise(step)
}

func (s *journal) logRecord(r stamp.Region, j int, run wire.Run) *wire.Logged {
	s.env.logged = wire.Logged{Origin: r, Log: j, Run: run}
	return &s.env.logged
}

// journalEntries records uncommitted entries of the group's log j, in frames of about
// a copy's step.
func (s *journal) journalEntries(j int, entries []mvcc.Raw) {
	for len(entries) > 0 {
		room := max(int(s.env.Tuning.CopyBytes), 1)
		part := fitting(entries, &room)
		s.promise(s.logRecord(s.home, j, runOf(part)))
		entries = entries[len(part):]
	}
}

// coverClosed keeps the ceiling above closed. If it must reach the disk to count, it
// is raised early enough for that.
func (s *journal) coverClosed() {
	var early stamp.Time
	if s.env.Syncs.Always {
		early = nodeview.CeilingLead / 2
	}
	if s.closed+early > s.ceiling {
		s.ceiling = s.closed + nodeview.CeilingLead
		s.renewMeta()
	}
}

func (s *journal) TakeWatermark() (watermark stamp.Vector, risen bool) {
	watermark = s.watermark
	watermark[s.home] = 0
	risen = watermark != s.journalledRemote
	s.journalledRemote = watermark
	if s.env.Syncs.Always {
		s.synced.follow(&watermark, &s.env.Syncs)
	}
	return watermark, risen
}

func (s *journal) ReplayWatermark(watermark *stamp.Vector) {
	if s.local().epoch != 0 {
		s.watermark.Merge(watermark)
	}
}

// saveMeta journals a change in the replica's standing.
func (s *journal) saveMeta() {
	s.promise(s.nextMeta())
	s.saveHistory()
}

// renewMeta journals times that have moved on. No message need wait for its sync.
func (s *journal) renewMeta() {
	s.note(s.nextMeta())
	s.saveHistory()
	s.env.Promised = true
	if s.env.Syncs.Always {
		s.awaitSync()
	}
}

// nextMeta returns a Meta that the caller must journal. The seals go before it.
func (s *journal) nextMeta() *wire.Meta {
	s.savedWatermark, s.journalledStable = s.watermark, s.stable
	s.env.Restarts.Ceiling = max(s.env.Restarts.Ceiling, s.Ceiling())
	if !s.env.Syncs.Always {
		s.savedStable = s.stable
	}
	if s.env.Sealed != 0 {
		s.note(&s.env.Seals)
	}
	s.id.Remembers = !s.store.Forgot
	return &wire.Meta{
		Identity: s.id, Ceiling: s.ceiling, Marks: s.marks(), OwnLast: s.own().last,
		Horizon: s.store.Horizon, Gap: s.gap, Stable: s.stable, Purged: s.purged,
		Strays: s.salvaging.allStrays(), Era: s.env.Era,
	}
}

func (s *journal) Ceiling() stamp.Time { return max(s.ceiling, s.latest(&s.watermark)) }

// forget drops what the disk had shown of the replica's last run.
func (s *journal) forget() {
	s.stoppedUnder, s.coordinated, s.exact = 0, 0, false
	s.history.end.Whole, s.history.end.Coordinated = false, 0
}

// toldNothingMore reports whether the journal had every time that other nodes were told of.
// With Syncs.Always, a loss of power may take the last, which no token has.
func (s *journal) toldNothingMore() bool { return s.exact && !s.env.Syncs.Always }

// openGap notes that some of region r's writes past the watermark are left out,
// because versions within high replaced them.
func (s *journal) openGap(r stamp.Region, high *stamp.Vector) {
	before := s.gap
	s.widenGap(r, max(s.watermark[r], 1), high)
	if s.gap != before {
		s.saveMeta()
	}
}

// hearLosses takes on what the source of a copy hides, before any of its records. It may
// have freed such values, and older sessions must get LOST for them, not a miss.
func (s *journal) hearLosses(marks *wire.Marks) {
	for r := range s.remotes {
		if loss := marks[r].Loss; loss.HidesBelow() > s.gate.LastLoss() && loss.At > s.gate.Loss(r).At {
			s.gate.NoteLoss(r, loss)
			s.saveMeta()
		}
	}
}

func (s *journal) describeHistory() *wire.History {
	m := &wire.History{Doubts: s.gate.Doubts.Doubts, Ceiling: s.gate.Doubts.Ceiling, Uptime: s.env.Uptime.Intervals, Audited: s.gate.Audited, End: s.history.end}
	for r := range s.origins {
		m.Lineages[r], m.Refused[r] = s.origins[r].lineages(), s.gate.Refused(stamp.Region(r))
		if s.origins[r].forked {
			m.Forked |= 1 << r
		}
	}
	m.Unproved, m.Bar = s.history.unproved, s.bar
	m.Refused[s.home] = nil // they follow from the doubts
	return m
}

// saveHistory follows each Meta, which may have begun the logs again.
func (s *journal) saveHistory() {
	s.history.noteUptime()
	s.env.JournalledUp = max(s.env.JournalledUp, s.watermark[s.home])
	if digest := s.env.Uptime.Digest(); s.gate.Unsaved || s.savedUptime != digest {
		s.gate.Unsaved, s.savedUptime = false, digest
		s.note(s.describeHistory())
	}
}

// activationDurable reports whether the replica would come back from a loss of power as a
// whole copy, if that is promised. Until then its group cannot afford another fault.
func (s *journal) activationDurable() bool {
	return !s.env.Syncs.Always || s.env.Syncs.Done(s.recorded)
}

// noteForgotten records that the replica lacks history which it did not purge itself. A purge
// needs no such record, since the journal keeps the tombstone until the next checkpoint's Meta.
func (s *journal) noteForgotten() {
	if !s.store.Forgot {
		s.store.Forgot = true
		s.saveMeta()
	}
}

// coverUptime journals a watermark of the node every few ticks. That is more often
// than horizons, which tokens take on, trail it. So a disk shows where its history
// ended, and the ceiling's lead does not hide the writes after a snapshot.
func (s *journal) coverUptime() {
	s.history.attend()
	if s.watermark[s.home]-s.env.JournalledUp >= step {
		s.journalUptime()
	}
}

// coverHorizon journals a watermark that has stood still until the horizon caught up.
// After a restart, a token with a time that no journal shows would pass for proof of a restore.
func (s *journal) coverHorizon() {
	if s.phase == wire.Active {
		s.coverGiven(min(s.store.Horizon[s.home], s.watermark[s.home]))
	}
}

// coverGiven journals the watermark unless the node's journal shows local time t, which tokens
// are about to get. Those of another region get a stream's watermark, and its replicas may
// no longer remember it by the time that an audit asks them.
func (s *journal) coverGiven(t stamp.Time) {
	if t > s.env.JournalledUp {
		s.journalUptime()
	}
}

func (s *journal) journalUptime() {
	m := wire.Watermarks{Last: s.shard}
	m.Watermark[s.home] = s.watermark[s.home]
	s.note(&m)
	s.saveHistory()
	s.env.Promised = true
}

// noteEnd journals where a replica stopped being active. The journal's own end tells that only
// until other replicas of the node go on, and a further restart must not take theirs for it.
func (s *journal) noteEnd() {
	if h := s.history; h.end == (wire.End{}) && s.local().epoch != 0 && s.history.reached() != 0 {
		h.end, s.gate.Unsaved = wire.End{Reached: s.history.reached(), Attended: h.attended, Coordinated: s.coordinated, Whole: s.id.Complete}, true
		s.renewMeta()
	}
}

// stampAbove has the next own entry stamped later than t.
func (s *journal) stampAbove(t stamp.Time) {
	s.lastFrom = max(s.lastFrom, t)
}

// start works out what the replayed journal proves. Whole says that it lacks nothing.
func (s *journal) start(whole bool) {
	s.history.end.Whole, s.gate.Unsaved, s.stoppedUnder = s.history.end.Whole && whole, true, 0
	s.replayJournalEnd()
	s.exact = whole && s.id.Complete && !ofFirstRelease(s.local().lineages())
	if !s.toldNothingMore() {
		s.env.ReplayedSlack = max(s.env.ReplayedSlack, s.ceiling)
	}
}
