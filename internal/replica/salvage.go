package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/versions"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// salvaging commits again the writes that this seat holds and that their own
// region lost in refounding, so that every replica comes to agree on them.
type salvaging struct {
	// orphansFrom, if set, says that any version from then on may be one.
	orphansFrom stamp.Time
	orphanAt    uint64
}

// salvage looks for lost writes among what the seat holds of o's last epoch.
func (s *Seat) salvage(o *origin, loss *wire.Loss) {
	known := loss.Epoch == o.epoch
	if loss.At == 0 || known && loss.Held.Covers(o.held()) || o.held() == (wire.Positions{}) && o.loss.At == 0 {
		return
	}
	for j := range o.logs {
		known = known && loss.Held[j] >= max(o.logs[j].base, o.logs[j].holes)
	}
	if !known || s.phase != wire.Active {
		from := max(loss.Recovered-s.env.Tuning.Grace, 1)
		if s.orphansFrom == 0 || from < s.orphansFrom {
			s.orphansFrom = from
		}
		s.orphanAt = 0
		return
	}
	for j := range o.logs {
		for _, e := range o.logs[j].committed(loss.Held[j]) {
			s.commitAgain(e)
		}
	}
}

func (s *Seat) commitAgain(e *versions.Entry) {
	again := *e
	again.Safe, again.Homebound = 0, false
	s.coordinate(&again)
}

// tickSalvage takes a step of the search that is left when the logs are gone.
func (s *Seat) tickSalvage() {
	if s.orphansFrom == 0 || s.unconfirmedBytes > s.env.Tuning.CopyBytes {
		return
	}
	suspect := func(r *versions.Record) bool {
		return r.Flags&versions.Filled != 0 || max(r.Version.Time, r.Expires) >= s.orphansFrom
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
