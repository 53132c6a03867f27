package replica

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// history is when the replica has been serving. It adds that to the node's uptime.
type history struct {
	historyUses

	// unproved and kept are as in a wire.Answer.
	unproved, kept bool
	// newest is the highest stamp of the region's writes that the replica has admitted.
	newest stamp.Time
	// upAt has the local watermark and newest, as last added to the uptime.
	upAt [2]stamp.Time
	// activeAt is the monotonic time at which the replica started, or last ticked while active.
	activeAt stamp.Time
	// wokeAt is the cluster time at which its last pause ended, and attended is for wire.Answer.
	wokeAt, attended stamp.Time
	// end is set while the replica is inactive; see noteEnd.
	end wire.End
	// heldThrough is the watermark with which the replica stood aside, for as long as it has
	// those writes. The copies that a founder gathers may raise its own over a lost history.
	heldThrough stamp.Time
	// stagedUntil covers the stamps that recoverStaged may have given, in this run or
	// the last. They lead the clock, so the replica waits before readers take them on.
	stagedUntil stamp.Time
	// restamped says that it has given one in this run.
	restamped bool
}

// noteUptime adds the times that tokens can have got from this replica lately.
func (s *history) noteUptime() {
	for i, t := range [...]stamp.Time{s.watermark[s.home], s.newest} {
		if last := s.upAt[i]; t > last {
			s.upAt[i] = t
			s.extendUptime(last, t)
		}
	}
}

// extendUptime adds the time between two at which the replica was serving. A leap over an
// outage, however short, vouches only for its end.
func (s *history) extendUptime(last, t stamp.Time) {
	if t-last > silence || s.gate.Doubts.Outages.Meets(stamp.Intervals{{From: last, To: t}}) {
		last = max(last, t-recovery.UptimeStep)
	}
	s.env.Uptime.Extend(stamp.Interval{From: last, To: t})
}

// noteStamp adds the stamp of a write of this region. One that was acknowledged
// again after a restart may lie in the outage.
func (s *history) noteStamp(safe stamp.Time) {
	again := s.stampedAgain(safe)
	if s.started && (again || safe <= s.env.Uptime.Began() || safe-s.newest > silence) && !s.env.Uptime.Has(safe) {
		s.env.Uptime.Extend(stamp.Interval{From: safe - 1, To: safe})
	}
	if !again {
		s.newest = max(s.newest, safe)
	}
}

// stampedAgain reports whether a stamp says nothing of the time just before it, since a
// restart gave it at the ceiling. No token has the stamp that it stands in for.
func (s *history) stampedAgain(safe stamp.Time) bool {
	if safe == s.stagedUntil+1 {
		return true
	}
	all := s.gate.Doubts.Outages
	return len(all) > 0 && safe <= all[len(all)-1].To &&
		slices.ContainsFunc(all, func(in stamp.Interval) bool { return in.From <= safe && safe <= in.To })
}

// attend notes a tick of an active replica. After a pause the watermark first rises on old reports,
// from peers that may have gone on alone since.
func (s *history) attend() {
	if s.env.Mono-s.activeAt > silence {
		s.wokeAt = s.env.Now
	}
	s.activeAt = s.env.Mono
	if s.watermark[s.home] > s.wokeAt {
		s.attended = s.reached()
	}
}

// reached returns the last time at which the replica is known to have been serving.
func (s *history) reached() stamp.Time {
	return max(s.diskEnd(), s.watermark[s.home], s.newest)
}

// diskEnd returns how far the journal shows the node serving while it had this replica active.
func (s *history) diskEnd() stamp.Time { return cmp.Or(s.end.Reached, s.env.ReplayedUp) }

// noteStampedAlone takes own entries that have just been committed. The replica may have
// stamped them before it missed its peers, and so in what those take for an outage.
// Watermarks stop just short of such stamps, and tokens get those times.
func (s *history) noteStampedAlone(entries []mvcc.Raw) {
	first := entries[0].From()
	for _, out := range s.gate.Doubts.Outages {
		if first > out.To {
			continue
		}
		for _, e := range entries {
			if out.From < e.From() && e.From() <= out.To {
				s.env.Uptime.Extend(stamp.Interval{From: max(first-2, out.From), To: e.From()})
			}
		}
	}
}

// waitingSince returns the cluster time at which the replica started, or was last active.
func (s *history) waitingSince() stamp.Time {
	if s.phase == wire.Active {
		return 0
	}
	return max(s.env.Now-(s.env.Mono-s.activeAt), 1)
}

func (s *history) NoteUnproved() {
	s.unproved, s.gate.Unsaved = true, true
}

// replayUptime ends the uptime that the journal shows where its replica stopped.
func (s *history) replayUptime(lastFrom, ceiling stamp.Time) {
	s.activeAt = s.env.Mono
	committed := s.newest
	// Its last entries may have been acknowledged before the journal noted that.
	s.newest = max(s.newest, lastFrom)
	s.env.ReplayedUp, s.env.ReplayedCeiling = max(s.env.ReplayedUp, s.reached()), max(s.env.ReplayedCeiling, ceiling)
	s.env.Restarts.Ceiling = max(s.env.Restarts.Ceiling, ceiling, s.latest(&s.watermark), s.reached())
	s.attended = cmp.Or(s.end.Attended, s.reached())
	s.env.Uptime.Extend(stamp.Interval{From: s.env.Uptime.Began(), To: s.watermark[s.home]})
	// An entry that it stamped alone may be much later than the last that tokens can name.
	if committed > s.watermark[s.home] {
		s.extendUptime(s.watermark[s.home], committed)
	}
	s.noteUptime()
}
