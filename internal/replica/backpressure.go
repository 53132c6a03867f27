package replica

import (
	"bytes"
	"math"

	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/topology"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// backPressure slows a seat's writers to the pace at which other regions apply their
// writes. A write is acknowledged by two replicas and then costs all the others,
// so nothing else would stop a bulk load from outrunning them.
//
// Only lag that builds up while a region is applying writes counts. What it
// gathers while it stands still, being cut off or copying, is excused. And a
// region is as far as two of its seats are, so one slow node slows nobody.
type backPressure struct {
	// perSecond is the pace, and zero if there is none.
	perSecond float64
	// nextTurn is when the next write may go.
	nextTurn   stamp.Time
	heldWrites []*waiter
}

// follower is how another region keeps up with this one's writes.
type follower struct {
	// reach is the last that it reported, and movedAt when that rose.
	reach, movedAt stamp.Time
	// excused is the lag that is not the writers' doing, the round trip among
	// it, and excess the rest. All of it is excused until excusedTill.
	excused, excess, excusedTill stamp.Time
	// rate is how many entries of the own log it takes in a second. It held
	// position acked at ackedAt.
	rate    float64
	acked   uint64
	ackedAt stamp.Time
}

const (
	// At an excess of targetLag, writers get the pace at which their writes are
	// applied. They get more below it, and less above, and are free below half.
	targetLag = 400 * ms
	// A region stands still if its reach does not move for stillAfter. One that
	// is overloaded moves in fits, and gets until staleAfter.
	stillAfter = 300 * ms
	// maxRoundTrip is the lag that stays excused. Beyond it a backlog has to
	// shrink by one part in drainShare of the time that passes.
	maxRoundTrip = 300 * ms
	drainShare   = 32
	// Whatever the pace, a seat takes leastPace writes a second, of up to
	// leastPaceBytes each, and a burst of burstSpan's worth.
	leastPace      = 25
	leastPaceBytes = 4096
	burstSpan      = 100 * ms

	// MaxHold is how long a write waits for its turn before it is refused.
	MaxHold = 500 * ms
)

func (f *follower) pressed() bool { return f.excess > targetLag/2 }

// noteReach takes a region's report of how far two of its seats hold this one's writes.
func (s *Seat) noteReach(f *follower, reach stamp.Time) {
	if reach <= f.reach {
		return
	}
	lag, still := s.watermark[s.home]-reach, s.env.Mono-f.movedAt
	if still > staleAfter || still > stillAfter && !f.pressed() {
		// It takes a few round trips for a link to get going again.
		f.excusedTill = s.env.Mono + stamp.Second
	}
	if f.excused > maxRoundTrip {
		f.excused -= still / drainShare
	}
	if lag < f.excused || s.env.Mono < f.excusedTill {
		f.excused = max(lag, 0)
	}
	f.reach, f.movedAt, f.excess = reach, s.env.Mono, lag-f.excused
}

// noteAcked takes the position in the own log that a counterpart holds.
func (f *follower) noteAcked(acked uint64, mono stamp.Time) {
	const memory = 400 * ms
	if elapsed := mono - f.ackedAt; f.ackedAt != 0 && acked >= f.acked {
		f.rate = (f.rate*float64(memory) + float64(acked-f.acked)*float64(stamp.Second)) / float64(memory+elapsed)
	}
	f.acked, f.ackedAt = acked, mono
}

// setPace goes by the region that is slowest.
func (s *Seat) setPace() {
	s.perSecond = 0
	for r := range s.remotes {
		f := &s.origins[r].follower
		if !f.pressed() || s.env.Mono-f.movedAt > staleAfter || !s.env.Map.Live(r) {
			continue
		}
		pace := max(f.rate*float64(targetLag)/float64(f.excess), math.SmallestNonzeroFloat32)
		if s.perSecond == 0 || pace < s.perSecond {
			s.perSecond = pace
		}
	}
}

// takeTurn reports whether a write may go now, and if so counts it.
func (s *Seat) takeTurn(req *wire.Request) bool {
	if s.perSecond == 0 {
		return true
	}
	if s.nextTurn > s.env.Mono {
		return false
	}
	pace := max(s.perSecond, leastPace/float64(1+len(req.Record.Value)/leastPaceBytes))
	s.nextTurn = max(s.nextTurn, s.env.Mono-burstSpan) + stamp.Time(float64(stamp.Second)/pace)
	return true
}

// pace lets a write go, or holds it until its turn.
func (s *Seat) pace(from topology.NodeID, req *wire.Request) {
	if len(s.heldWrites) == 0 && s.takeTurn(req) {
		s.write(from, req)
		return
	}
	if len(s.heldWrites) >= maxWaiters {
		s.refuse(from, req.ID, wire.Behind)
		return
	}
	w := s.newWaiter(from, req)
	w.req.Record.Value = bytes.Clone(req.Record.Value)
	s.heldWrites = append(s.heldWrites, w)
	s.env.Counters.Paced++
	s.refuse(from, req.ID, wire.Held)
}

// releaseHeld makes the writes whose turn has come, and refuses those that have
// waited too long.
func (s *Seat) releaseHeld() {
	for len(s.heldWrites) > 0 {
		switch w := s.heldWrites[0]; {
		case s.takeTurn(&w.req):
			s.write(w.node, &w.req)
		case s.env.Mono-w.since >= MaxHold:
			s.refuse(w.node, w.req.ID, wire.Behind)
		default:
			return
		}
		s.heldWrites[0], s.heldWrites = nil, s.heldWrites[1:]
	}
}

// Held returns how many writes wait for their turn.
func (s *Seat) Held() int { return len(s.heldWrites) }
