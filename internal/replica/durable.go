package replica

import (
	"fmt"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// durable is a seat's use of the journal. Everything that the seat vouches for
// is journalled before anyone hears of it, so a seat whose journal is whole can
// carry on as if it had only been paused.
type durable struct {
	// ceiling is journalled ahead of closed, which then needs no write of its own.
	ceiling stamp.Time
	// savedWatermark and savedStable are as last journalled. Others are told only
	// the latter, or they could purge past what a whole journal shows, and the seat
	// would drop a complete copy as too old.
	savedWatermark stamp.Vector
	savedStable    stamp.Time
	// lastFrom is the stamp of the last entry of the seat's own log.
	lastFrom stamp.Time
	// started is false during replay, when nothing is journalled.
	started bool
	// replayed says that the journal has mentioned the seat. Hollow says that it
	// began with a checkpoint whose end has not been read.
	replayed, hollow bool
	// later is what a Meta that is yet to be replayed says.
	later struct {
		horizon stamp.Vector
		purged  stamp.Time
	}
	// newest has the highest stamp that the seat has admitted from each region.
	newest stamp.Vector

	checkpointing bool
	checkpointAt  uint64
}

// CeilingLead is how far ahead of closed the ceiling is set. A seat that
// resumes waits for the clock to pass it.
const CeilingLead = 400 * ms

// checkpointEnd is the Step of a checkpoint's last State.
const checkpointEnd = 2

// journal records something that the seat is about to vouch for.
func (s *Seat) journal(m wire.Message) {
	s.note(m)
	s.env.Promised = true
}

// note records something that other seats could tell this one again, and that
// can therefore wait for a later write.
func (s *Seat) note(m wire.Message) {
	if s.started {
		s.env.Journal.Put(s.shard, m)
	}
}

// journalStep records a step of a copy, but for the records that the store holds,
// and so the journal too. A seat that copies after a restart has nearly all.
func (s *Seat) journalStep(step *wire.State) {
	news := *step
	news.Records = slices.DeleteFunc(slices.Clone(step.Records), func(r wire.KeyRecord) bool {
		return s.store.Holds(r.Key, r.Version)
	})
	s.journal(&news)
}

func (s *Seat) logRecord(r stamp.Region, j int, run wire.Run) *wire.Logged {
	s.env.logged = wire.Logged{Origin: r, Log: j, Run: run}
	return &s.env.logged
}

func (s *Seat) coverClosed() {
	if s.closed > s.ceiling {
		s.ceiling = s.closed + CeilingLead
		s.saveMeta()
	}
}

// coverWatermark journals a watermark that has leapt. After a restart with one
// that is far below the regional cut, the seat would not serve until its region
// was heard from again.
func (s *Seat) coverWatermark() {
	for r := range s.remotes {
		if s.watermark[r]-s.savedWatermark[r] > 3*staleAfter/4 {
			s.saveMeta()
		}
	}
}

func (s *Seat) saveMeta() {
	s.savedWatermark, s.savedStable = s.watermark, s.stable
	s.journal(&wire.Meta{
		Identity: s.id, Ceiling: s.ceiling, Marks: s.marks(), OwnLast: s.own().last,
		Horizon: s.store.Horizon, Gap: s.gap, Stable: s.stable, Purged: s.purged, Orphans: s.orphansFrom,
		Strays: s.allStrays(), Era: s.env.Era, Sealed: s.env.Sealed,
	})
}

// Ceiling returns a time that covers all that the seat has closed or copied.
func (s *Seat) Ceiling() stamp.Time { return max(s.ceiling, s.watermark.Max()) }

// Foresee takes a Meta or a Cleared that Replay will be given later. A horizon
// from after a Cleared does no harm before it, where all is dropped anyway.
func (s *Seat) Foresee(m wire.Message) {
	meta, ok := m.(*wire.Meta)
	if !ok {
		meta = new(wire.Meta)
	}
	s.later.horizon, s.later.purged = meta.Horizon, meta.Purged
}

// replayTogether is how many entries are settled at once during replay: enough
// for their waits for memory to overlap, and few enough to be in the cache.
const replayTogether = 64

// settleEarly lets go of replayed entries that had settled, and had reached every
// seat, by a later point of the journal.
func (s *Seat) settleEarly() {
	// The horizon also bounds the stamps of settled writes. Running ahead of a region
	// that was silent, it would make them rivals of fills that had not heard from it.
	horizon := s.later.horizon
	horizon.Limit(&s.newest)
	s.store.Horizon.Merge(&horizon)
	s.store.HoldFills = true
	s.store.Settle(math.MaxInt)
	var needed stamp.Vector
	for r := range needed {
		needed[r] = s.later.purged
	}
	s.dropUnneeded(&needed)
	s.admitted = 0
}

// Replay applies one message of the journal.
func (s *Seat) Replay(m wire.Message) error {
	first := !s.replayed
	s.replayed = true
	if s.admitted >= replayTogether {
		s.settleEarly()
	}
	switch m := m.(type) {
	case *wire.Meta:
		s.hollow = s.hollow || first && m.Marks[s.home].Epoch != 0
		s.replayMeta(m)
	case *wire.Logged:
		return s.replayRun(m)
	case *wire.Acked:
		s.commit(min(m.Through, s.own().last), m.Late)
	case *wire.State:
		s.merge(m)
		s.hollow = s.hollow && m.Step != checkpointEnd
	case *wire.Cleared:
		s.forget()
	default:
		return fmt.Errorf("%w: a journal holds no %T", wire.ErrMalformed, m)
	}
	return nil
}

func (s *Seat) replayMeta(m *wire.Meta) {
	if m.Seat != s.id.Seat {
		s.own().dropUncommitted()
	}
	s.id.Seat = m.Seat
	for r := range m.Marks {
		s.setMark(stamp.Region(r), &m.Marks[r])
	}
	if own := s.own(); own.last > m.OwnLast {
		own.dropUncommitted()
	}
	s.id = m.Identity
	s.id.Earlier = slices.Clone(m.Earlier)
	s.ceiling, s.gap, s.stable, s.purged = m.Ceiling, m.Gap, m.Stable, m.Purged
	s.orphansFrom, s.strays, s.env.Era = m.Orphans, m.Strays, max(s.env.Era, m.Era)
	s.env.Seal(m.Sealed)
	s.store.Sealed = s.env.Sealed
	s.store.Horizon.Merge(&m.Horizon)
	s.settleEarly()
	s.store.SettleFills(&m.Horizon)
	s.capLogs()
}

func (s *Seat) replayRun(m *wire.Logged) error {
	if committed(&m.Run) {
		if !s.take(m.Origin, m.Log, &m.Run) {
			return fmt.Errorf("%w: shard %d has a gap in a log", wire.ErrMalformed, s.shard)
		}
		return nil
	}
	own := s.own()
	for _, e := range m.Run.Entries {
		if m.Origin != s.home || m.Log != s.id.Seat || e.Seq > own.last+1 {
			return fmt.Errorf("%w: shard %d has a stray uncommitted entry", wire.ErrMalformed, s.shard)
		}
		if e.Seq > own.last {
			own.put(e)
			s.lastFrom = max(s.lastFrom, e.From)
		}
	}
	return nil
}

// distrust drops the claims of a journal that was cut off inside its only
// checkpoint. What data it gave is still valid.
func (s *Seat) distrust() {
	s.expectStrays(new(s.marks()))
	for r := range s.origins {
		s.origins[r].logs = [len(s.peers)]log{}
	}
	s.watermark, s.id.Complete, s.hollow = stamp.Vector{}, false, false
	s.journal(&wire.Cleared{})
	s.BeginCheckpoint()
	for s.checkpointing {
		s.ContinueCheckpoint(int(s.env.Tuning.CopyBytes))
	}
}

// BeginCheckpoint journals all of the seat's state but its settled versions.
func (s *Seat) BeginCheckpoint() {
	s.saveMeta()
	state := &wire.State{}
	for e := range s.store.Unsettled() {
		state.Entries = append(state.Entries, e)
	}
	s.journal(state)
	if own := s.own(); own.last > own.firm {
		s.journal(s.logRecord(s.home, s.id.Seat, wire.Run{Prev: own.firm, Last: own.last, Entries: own.after(own.firm)}))
	}
	s.checkpointing, s.checkpointAt = true, 0
}

// ContinueCheckpoint journals about so many bytes of settled versions. It
// returns how many of them are unused, and whether the seat has finished.
func (s *Seat) ContinueCheckpoint(bytes int) (left int, done bool) {
	if s.checkpointing {
		state := &wire.State{Horizon: s.store.Horizon}
		bytes = s.scanInto(state, s.checkpointAt, bytes, 0)
		if s.checkpointAt = state.Cursor; state.Cursor == 0 {
			state.Step, s.checkpointing = checkpointEnd, false
		}
		s.journal(state)
	}
	return bytes, !s.checkpointing
}
