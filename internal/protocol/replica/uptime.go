package replica

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// noteUptime adds the times that tokens can have got from this replica lately.
func (s *Replica) noteUptime() {
	for i, t := range [...]stamp.Time{s.watermark[s.home], s.history.newest} {
		if last := s.history.upAt[i]; t > last {
			s.history.upAt[i] = t
			s.extendUptime(last, t)
		}
	}
}

// extendUptime adds the time between two at which the replica was serving. A leap over an
// outage, however short, vouches only for its end.
func (s *Replica) extendUptime(last, t stamp.Time) {
	if t-last > silence || s.gate.Doubts.Outages.Meets(stamp.Intervals{{From: last, To: t}}) {
		last = max(last, t-recovery.UptimeStep)
	}
	s.env.Uptime.Extend(stamp.Interval{From: last, To: t})
}

// noteStamp adds the stamp of a write of this region. One that was acknowledged
// again after a restart may lie in the outage.
func (s *Replica) noteStamp(safe stamp.Time) {
	h, again := &s.history, s.stampedAgain(safe)
	if s.started && (again || safe <= s.env.Uptime.Began() || safe-h.newest > silence) && !s.env.Uptime.Has(safe) {
		s.env.Uptime.Extend(stamp.Interval{From: safe - 1, To: safe})
	}
	if !again {
		h.newest = max(h.newest, safe)
	}
}

// stampedAgain reports whether a stamp says nothing of the time just before it, since a
// restart gave it at the ceiling. No token has the stamp that it stands in for.
func (s *Replica) stampedAgain(safe stamp.Time) bool {
	if safe == s.stagedUntil+1 {
		return true
	}
	all := s.gate.Doubts.Outages
	return len(all) > 0 && safe <= all[len(all)-1].To &&
		slices.ContainsFunc(all, func(in stamp.Interval) bool { return in.From <= safe && safe <= in.To })
}

// coverUptime journals a watermark of the node every few ticks. That is more often
// than horizons, which tokens take on, trail it. So a disk shows where its history
// ended, and the ceiling's lead does not hide the writes after a snapshot.
func (s *Replica) coverUptime() {
	s.attend()
	if s.watermark[s.home]-s.env.JournalledUp >= step {
		s.journalUptime()
	}
}

// coverHorizon journals a watermark that has stood still until the horizon caught up.
// After a restart, a token with a time that no journal shows would pass for proof of a restore.
func (s *Replica) coverHorizon() {
	if s.phase == wire.Active {
		s.coverGiven(min(s.store.Horizon[s.home], s.watermark[s.home]))
	}
}

// coverGiven journals the watermark unless the node's journal shows local time t, which tokens
// are about to get. Those of another region get a stream's watermark, and its replicas may
// no longer remember it by the time that an audit asks them.
func (s *Replica) coverGiven(t stamp.Time) {
	if t > s.env.JournalledUp {
		s.journalUptime()
	}
}

func (s *Replica) journalUptime() {
	m := wire.Watermarks{Last: s.shard}
	m.Watermark[s.home] = s.watermark[s.home]
	s.note(&m)
	s.saveHistory()
	s.env.Promised = true
}

// attend notes a tick of an active replica. After a pause the watermark first rises on old reports,
// from peers that may have gone on alone since.
func (s *Replica) attend() {
	h := &s.history
	if s.env.Mono-h.activeAt > silence {
		h.wokeAt = s.env.Now
	}
	h.activeAt = s.env.Mono
	if s.watermark[s.home] > h.wokeAt {
		h.attended = s.reached()
	}
}

// reached returns the last time at which the replica is known to have been serving.
func (s *Replica) reached() stamp.Time {
	return max(s.diskEnd(), s.watermark[s.home], s.history.newest)
}

// diskEnd returns how far the journal shows the node serving while it had this replica active.
func (s *Replica) diskEnd() stamp.Time { return cmp.Or(s.history.end.Reached, s.env.ReplayedUp) }

// noteEnd journals where a replica stopped being active. The journal's own end tells that only
// until other replicas of the node go on, and a further restart must not take theirs for it.
func (s *Replica) noteEnd() {
	if h := &s.history; h.end == (wire.End{}) && s.local().epoch != 0 && s.reached() != 0 {
		h.end, s.gate.Unsaved = wire.End{Reached: s.reached(), Attended: h.attended, Coordinated: s.coordinated, Whole: s.id.Complete}, true
		s.renewMeta()
	}
}

// replayUptime ends the uptime that the journal shows where its replica stopped.
func (s *Replica) replayUptime() {
	s.history.activeAt = s.env.Mono
	committed := s.history.newest
	// Its last entries may have been acknowledged before the journal noted that.
	s.history.newest = max(s.history.newest, s.lastFrom)
	s.env.ReplayedUp, s.env.ReplayedCeiling = max(s.env.ReplayedUp, s.reached()), max(s.env.ReplayedCeiling, s.ceiling)
	s.env.Restarts.Ceiling = max(s.env.Restarts.Ceiling, s.Ceiling(), s.reached())
	s.history.attended = cmp.Or(s.history.end.Attended, s.reached())
	s.env.Uptime.Extend(stamp.Interval{From: s.env.Uptime.Began(), To: s.watermark[s.home]})
	// An entry that it stamped alone may be much later than the last that tokens can name.
	if committed > s.watermark[s.home] {
		s.extendUptime(s.watermark[s.home], committed)
	}
	s.noteUptime()
}

// noteStampedAlone takes own entries that have just been committed. The replica may have
// stamped them before it missed its peers, and so in what those take for an outage.
// Watermarks stop just short of such stamps, and tokens get those times.
func (s *Replica) noteStampedAlone(entries []*mvcc.Entry) {
	first := entries[0].From
	for _, out := range s.gate.Doubts.Outages {
		if first > out.To {
			continue
		}
		for _, e := range entries {
			if out.From < e.From && e.From <= out.To {
				s.env.Uptime.Extend(stamp.Interval{From: max(first-2, out.From), To: e.From})
			}
		}
	}
}
