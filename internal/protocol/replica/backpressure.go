package replica

import (
	"bytes"
	"sort"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// backPressure slows a replica's writers to the pace at which other regions apply
// their writes. A write is acknowledged by two replicas and then costs all the
// others, so nothing else would stop a bulk load from outrunning them.
//
// Each region grants a window: what it applies in windowSpan.
// A region that stands still, being cut off or copying, is left out. So is one whose reports
// are held up by a slow link. The backlog that it gathers meanwhile is excused. And a region
// is as far as two of its replicas are, or as the better of two, so one slow node slows nobody.
type backPressure struct {
	// windowEnd is how far the own log may grow, or zero for no limit.
	windowEnd  uint64
	heldWrites []*waiter
}

// follower is how another region keeps up with the replica's own log.
type follower struct {
	// reach is the last watermark that it reported, and movedAt when that rose.
	reach, movedAt stamp.Time
	// strained says that it lagged by over strainedAt then.
	strained bool
	// applied is the position that reach covers, and rate how many entries a
	// second it can take.
	applied uint64
	rate    float64
	// excused entries take no room in the window. All are until excusedTill.
	excused     uint64
	excusedTill stamp.Time
}

func (f *follower) still(mono stamp.Time) bool {
	if f.strained {
		return mono-f.movedAt > strainedStillAfter
	}
	return mono-f.movedAt > stillAfter
}

// noteReach takes a region's report of how far it holds this one's writes.
func (s *writes) noteReach(f *follower, reach stamp.Time) {
	if reach <= f.reach || s.phase != wire.Active {
		return
	}
	own := s.own()
	applied := own.last
	if i := sort.Search(len(own.entries), func(i int) bool { return own.entries[i].From() > reach }); i < len(own.entries) {
		applied = own.entries[i].Seq() - 1
	}
	if f.movedAt == 0 {
		f.rate = firstRate
	}
	if f.still(s.env.Mono) {
		f.excusedTill = s.env.Mono + restartSpan
	}
	f.strained = s.watermark[s.home]-reach > strainedAt
	taken := applied - min(f.applied, applied)
	if s.env.Mono < f.excusedTill {
		f.excused = own.last - applied
	} else {
		f.excused = min(f.excused-min(f.excused, (taken+drainShare-1)/drainShare), own.last-applied)
		f.noteRate(taken, s.env.Mono-f.movedAt)
	}
	f.reach, f.movedAt, f.applied = reach, s.env.Mono, applied
	s.setWindow()
}

// notePaces takes the reports that a peer has had. One counts only where this replica's
// own counterpart is late with it, which may be all that is slow in that region.
func (s *writes) notePaces(paces *stamp.Vector) {
	for r, reach := range paces {
		if f := &s.origins[r].inboundStream; reach > f.far.Pace+2*renewEvery && f.farAt != 0 {
			s.noteReach(&f.follower, reach)
		}
	}
}

// noteRate takes how many entries were applied in some time. Unless the region
// is strained, that only shows the least that it can take.
func (f *follower) noteRate(taken uint64, elapsed stamp.Time) {
	rate := float64(taken) * float64(stamp.Second) / float64(max(elapsed, renewEvery))
	if f.strained {
		f.rate = (f.rate*float64(rateMemory) + float64(taken)*float64(stamp.Second)) / float64(rateMemory+elapsed)
	} else {
		f.rate = max(f.rate+max(firstRate-f.rate, 0)/64, rate)
	}
}

// setWindow goes by the region that leaves the least room.
func (s *writes) setWindow() {
	s.windowEnd = 0
	for r := range s.remotes {
		f := &s.origins[r].follower
		if f.strained && s.env.Mono-f.movedAt > stillAfter && s.neighbours.listen(r) == nodeview.Unheard {
			f.strained = false // it is cut off, since one that only lags goes on sending
		}
		if s.neighbours.bypassed(r) {
			f.excusedTill = s.env.Mono + restartSpan
		}
		if s.env.Mono < f.excusedTill { // even if no further report comes
			f.excused = s.own().last - min(f.applied, s.own().last)
		}
		if f.still(s.env.Mono) || s.env.Mono < f.excusedTill || !s.env.Map.Live(r) {
			continue
		}
		end := f.applied + f.excused + leastWindow + uint64(f.rate*float64(windowSpan)/float64(stamp.Second))
		if s.windowEnd == 0 || end < s.windowEnd {
			s.windowEnd = end
		}
	}
}

func (s *writes) windowOpen() bool { return s.windowEnd == 0 || s.own().last < s.windowEnd }

func (s *writes) hasRoomFor(req *wire.Request) bool { return s.windowOpen() && !s.awaitsHeadroom(req) }

// writeOrHold lets a write go, or holds it until there is room.
func (s *writes) writeOrHold(from topology.NodeID, req *wire.Request) {
	crowded := len(s.heldWrites) >= maxWaiters
	// A delete passes writes that wait only for memory.
	inTurn := len(s.heldWrites) == 0 || deletes(req)
	if inTurn && s.hasRoomFor(req) || crowded && s.versions.deletesValue(req) {
		s.write(from, req)
		return
	}
	if crowded {
		s.refuse(from, req.ID, wire.Behind)
		return
	}
	s.heldWrites = append(s.heldWrites, s.holdWrite(from, req))
	s.env.Counters.Paced++
}

// holdWrite returns a copy of a write, whose gateway is told to wait.
func (s *writes) holdWrite(from topology.NodeID, req *wire.Request) *waiter {
	w := s.copyWrite(from, req)
	w.req.Write.Decision.Held = true
	s.refuse(from, req.ID, wire.Held)
	return w
}

func (s *writes) copyWrite(from topology.NodeID, req *wire.Request) *waiter {
	w := s.reads.newWaiter(from, req)
	w.req.Write.Record.Value = bytes.Clone(req.Write.Record.Value)
	w.req.Write.Record.History = bytes.Clone(req.Write.Record.History)
	return w
}

// releaseHeld makes the writes that there is room for, and refuses those that have
// waited too long. A delete is only slowed: it may be what frees the others' memory.
func (s *writes) releaseHeld() {
	for len(s.heldWrites) > 0 {
		w := s.heldWrites[0]
		overdue := s.env.Mono-w.since >= nodeview.MaxHold
		switch {
		case s.hasRoomFor(&w.req), overdue && (w.req.Write.Record.Flags&mvcc.Dead != 0 || deletes(&w.req)):
			s.write(w.node, &w.req)
		case overdue:
			s.refuse(w.node, w.req.ID, wire.Behind)
		default:
			return
		}
		s.heldWrites[0], s.heldWrites = nil, s.heldWrites[1:]
	}
}

func (s *writes) Held() int { return len(s.heldWrites) }
