package replica

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// salvaging commits again the writes that this replica holds and that their own
// region lost in refounding or took with it, so that every replica comes to agree on them.
type salvaging struct {
	// orphansFrom, if set, says that any version from then on may be one.
	orphansFrom stamp.Time
	orphanAt    uint64
	// A copy or a checkpoint that is broken off leaves writes that the replica's
	// positions do not show. strays has the oldest epochs that those may be of,
	// and arriving those of the last copy, until it ends.
	strays, arriving wire.Epochs
}

// allStrays is strays, if the copy under way should go no further.
func (s *Replica) allStrays() wire.Epochs {
	strays := s.strays
	for r, epoch := range s.arriving {
		strays[r] = earliest(strays[r], epoch)
	}
	return strays
}

// earliest is min, where zero means none.
func earliest[T cmp.Ordered](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// expectStrays notes that the replica holds writes from ahead of its positions.
func (s *Replica) expectStrays(from *wire.Marks) {
	s.strays = s.allStrays()
	for r := range from {
		s.arriving[r] = from[r].Epoch
	}
	for r := range regionsIn(s.env.Sealed) {
		s.arriving[r] = 0 // its last writes have spread
	}
}

// inheritSalvage takes on what the source of a copy has yet to salvage, since the
// source may be gone before it has.
func (s *Replica) inheritSalvage(m *wire.State) {
	strays, orphansFrom := s.strays, s.orphansFrom
	// A search fills the logs, and so causes copies. Replicas in office could hand it
	// back and forth for ever. A retired region's strays start one at once.
	maySearch := s.phase != wire.Active
	for r, epoch := range m.Strays {
		// A founder's older ones are part of what its epoch began with.
		if epoch >= m.Marks[r].Epoch && (maySearch || s.env.Retired&(1<<r) == 0) {
			s.strays[r] = earliest(s.strays[r], epoch)
		}
	}
	if m.Orphans != 0 && maySearch {
		s.orphansFrom, s.orphanAt = earliest(s.orphansFrom, m.Orphans), 0
	}
	if s.strays != strays || s.orphansFrom != orphansFrom {
		s.saveMeta()
	}
}

// salvage looks for lost writes among what the replica holds of region r, before
// it moves to a mark of a later epoch.
func (s *Replica) salvage(r stamp.Region, mark *wire.Mark) {
	o, loss := &s.origins[r], &mark.Loss
	stray := s.strays[r] != 0 && s.strays[r] < mark.Epoch
	if stray {
		s.strays[r] = mark.Epoch
	}
	known := loss.Epoch == o.epoch && !stray
	blank := o.held() == wire.Positions{} && o.loss.At == 0 && !stray
	if loss.At == 0 || known && loss.Held.Covers(o.held()) || blank {
		return
	}
	for j := range o.logs {
		known = known && loss.Held[j] >= max(o.logs[j].base, o.logs[j].holes)
	}
	if !known || s.phase != wire.Active {
		s.seekOrphans(loss.Recovered)
		return
	}
	for j := range o.logs {
		for _, e := range o.logs[j].committed(loss.Held[j]) {
			s.commitAgain(e)
		}
	}
}

// seekOrphans starts a search for the writes that may be stamped after t.
func (s *Replica) seekOrphans(t stamp.Time) {
	s.orphansFrom, s.orphanAt = earliest(s.orphansFrom, max(t-s.env.Tuning.Grace, 1)), 0
}

func (s *Replica) commitAgain(e *mvcc.Entry) {
	again := *e
	again.Safe, again.Homebound = 0, false
	s.coordinate(&again)
}

// tickSalvage takes a step of the search that is left when the logs are gone.
func (s *Replica) tickSalvage() {
	// A retired region will not send strays again, and gleaning goes by positions.
	for r := range regionsIn(s.env.Retired) {
		if s.source == 0 && s.allStrays()[r] != 0 {
			s.strays[r], s.arriving[r] = 0, 0
			s.seekOrphans(s.watermark[r])
		}
	}
	if s.orphansFrom == 0 || s.unconfirmedBytes > s.env.Tuning.CopyBytes {
		return
	}
	suspect := func(r *mvcc.Record) bool {
		return r.Flags&mvcc.Filled != 0 || max(r.Version.Time, r.Expires) >= s.orphansFrom
	}
	if s.orphanAt == 0 {
		for _, e := range slices.Collect(s.store.Unsettled()) {
			if suspect(&e.Record) {
				s.commitAgain(e)
			}
		}
	}
	var step wire.State
	s.scanInto(&step, s.orphanAt, int(s.env.Tuning.CopyBytes), 0)
	for i := range step.Records {
		if r := &step.Records[i]; suspect(&r.Record) {
			s.coordinate(unsettled(r, &s.store.Horizon))
		}
	}
	if s.orphanAt = step.Cursor; step.Cursor == 0 {
		s.orphansFrom = 0
	}
}
