package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// dating checks the date of a loss against the other regions. A group that was
// refounded while cut off took it from its own clocks. If those were slow, values that
// lost writes had replaced have later versions, and nothing would hide them. So a
// group that finds that out is refounded once more, at the right time.
type dating struct {
	// unchecked says that some region has not been heard from since the loss. It stays
	// as it is while the replica is inactive.
	unchecked bool
	// offset is how far cluster time was ahead of monotonic time when that began.
	offset stamp.Time
	// wrong says that the date has proved too early.
	wrong bool
}

// tickDating notices when the clock leaps to that of another region. A smaller error
// does no harm, since a group that is cut off waits farPatience before it is refounded.
func (s *audit) tickDating() {
	d, hides := &s.dating, s.gate.Loss(s.home).Hides
	if hides == 0 || s.env.Now == 0 {
		return
	}
	offset := s.env.Now - s.env.Mono
	if !d.unchecked {
		d.offset = offset
	} else if offset-d.offset > farPatience {
		s.misdated()
	}
	if s.phase == wire.Active {
		d.unchecked = false
		for r := range s.remotes {
			d.unchecked = d.unchecked || s.env.Map.Live(r) && s.watermark[r] < hides
		}
	}
}

// checkDate takes the word of a replica that still follows an earlier epoch. That is
// what tells, if the clock was put right while the whole group was down.
func (s *audit) checkDate(epoch uint64, watermark stamp.Time) {
	if o := s.local(); epoch != 0 && epoch != o.epoch && s.gate.Loss(s.home).Hides != 0 && watermark > datedAt(s.gate.Loss(s.home)) && epoch < uint64(s.gate.Loss(s.home).At) {
		s.misdated()
	}
}

// datedAt returns a time that the history before a loss is taken not to have reached.
func datedAt(loss *wire.Loss) stamp.Time {
	if loss.Hides == loss.At {
		return loss.HidesBelow()
	}
	return loss.At
}

func (s *audit) misdated() {
	s.dating.wrong = true
	if s.phase == wire.Active {
		s.noteFork(s.home)
	}
}

// mustRedate reports whether the last loss was misdated, or may have been. Once every
// other region has answered, that is known.
func (s *refounding) mustRedate() bool {
	s.audit.tickDating()
	for i := range s.inquiry.answers {
		if a := &s.inquiry.answers[i]; s.audit.dating.unchecked && a.node.Region() != s.home {
			s.audit.checkDate(a.Marks[s.home].Epoch, a.Marks[s.home].Watermark)
		}
	}
	return s.audit.dating.wrong || s.audit.dating.unchecked && !s.inquiry.heardEveryFarReplica()
}

// redate returns the loss of a refounding, mended if the one before it must be dated anew.
func (s *refounding) redate(loss wire.Loss) wire.Loss {
	if s.mustRedate() {
		loss.Hides, loss.Recovered, loss.Until = loss.At, min(loss.Recovered, s.gate.Loss(s.home).Recovered), 0
		loss.Spares = 0
	}
	return loss
}
