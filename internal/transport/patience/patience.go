// Package patience says how long a silent peer is waited for.
//
// A machine that is short of processors falls silent all the time, and so does its network. Whatever
// is done about a silence, such as dialling or sending again, gives it more to do. No fixed time tells
// it from a dead link, but its past does: it has kept answering, only late.
// See journal/decisions/repair/late-is-not-lost.md.
package patience

import (
	"math"
	"time"
)

const (
	// Most is the longest that anyone waits. A longer silence was a fault, and teaches nothing.
	Most = 2 * time.Second
	// Each late answer multiplies the wait by growth at most, and it halves in halfLife.
	growth   = 4
	halfLife = 5 * time.Second
)

// Patience follows a peer's late answers. The first changes nothing, since it may have been a
// pause or a cut. Times are by any clock that the caller keeps to. The zero value has seen none.
type Patience struct {
	// wait is as of at. Up to due, it only remembers that there has been a late answer.
	wait, at, due time.Duration
}

// Wait returns how long an answer may take now, or zero if that is no longer than usual.
func (p *Patience) Wait(now time.Duration) time.Duration {
	if wait := p.remembered(now); wait > p.due {
		return wait
	}
	return 0
}

func (p *Patience) remembered(now time.Duration) time.Duration {
	if p.wait == 0 {
		return 0
	}
	return time.Duration(float64(p.wait) * math.Exp2(-float64(now-p.at)/float64(halfLife)))
}

// Answered takes how long an answer took that should have come within due. It reports whether the wait has grown.
func (p *Patience) Answered(took, due, now time.Duration) bool {
	if took <= due || took > Most {
		return false
	}
	p.due = due
	return p.Raise(min(2*took, max(growth*p.remembered(now), due), Most), now) && p.wait > due
}

// Raise takes a wait that was learned elsewhere, and reports whether it is longer.
func (p *Patience) Raise(wait, now time.Duration) bool {
	if wait <= p.remembered(now) {
		return false
	}
	p.wait, p.at = wait, now
	return true
}
