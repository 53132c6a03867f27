package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// durable is a replica's use of the journal. Everything that the replica vouches for
// is journalled before anyone hears of it, so a replica whose journal is whole can
// carry on as if it had only been paused.
type durable struct {
	// ceiling is journalled ahead of closed, which then needs no write of its own.
	ceiling stamp.Time
	// savedWatermark and savedStable are as last journalled. Others are told only
	// the latter, or they could purge past what a whole journal shows, and the replica
	// would drop a complete copy as too old.
	savedWatermark stamp.Vector
	savedStable    stamp.Time
	// lastFrom is the stamp of the last entry of the replica's own log.
	lastFrom stamp.Time
	// started is false during replay, when nothing is journalled.
	started bool
}

// CeilingLead is how far ahead of closed the ceiling is set. A replica that
// resumes waits for the clock to pass it.
const CeilingLead = 400 * ms

// journal records something that the replica is about to vouch for.
func (s *Replica) journal(m wire.Message) {
	s.note(m)
	s.env.Promised = true
}

// note records something that other replicas could tell this one again, and that
// can therefore wait for a later write.
func (s *Replica) note(m wire.Message) {
	if s.started {
		s.env.Journal.Put(s.shard, m)
	}
}

// journalStep records a step of a copy, but for the records that the store holds,
// and so the journal too. A replica that copies after a restart has nearly all.
func (s *Replica) journalStep(step *wire.State) {
	news := *step
	news.Records = slices.DeleteFunc(slices.Clone(step.Records), func(r wire.KeyRecord) bool {
		return s.store.Holds(r.Key, r.Version)
	})
	s.journal(&news)
}

func (s *Replica) logRecord(r stamp.Region, j int, run wire.Run) *wire.Logged {
	s.env.logged = wire.Logged{Origin: r, Log: j, Run: run}
	return &s.env.logged
}

func (s *Replica) coverClosed() {
	if s.closed > s.ceiling {
		s.ceiling = s.closed + CeilingLead
		s.saveMeta()
	}
}

// coverWatermark journals a watermark that has leapt. After a restart with one
// that is far below the regional cut, the replica would not serve until its region
// was heard from again.
func (s *Replica) coverWatermark() {
	for r := range s.remotes {
		if s.watermark[r]-s.savedWatermark[r] > 3*staleAfter/4 {
			s.saveMeta()
		}
	}
}

func (s *Replica) saveMeta() {
	s.savedWatermark, s.savedStable = s.watermark, s.stable
	s.journal(&wire.Meta{
		Identity: s.id, Ceiling: s.ceiling, Marks: s.marks(), OwnLast: s.own().last,
		Horizon: s.store.Horizon, Gap: s.gap, Stable: s.stable, Purged: s.purged, Orphans: s.orphansFrom,
		Strays: s.allStrays(), Era: s.env.Era, Sealed: s.env.Sealed,
	})
}

// Ceiling returns a time that covers all that the replica has closed or copied.
func (s *Replica) Ceiling() stamp.Time { return max(s.ceiling, s.watermark.Max()) }
