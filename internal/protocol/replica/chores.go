package replica

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Settling a dozen entries in each tick finds everything cold each time, and holds up the
// round's calls. So a node that rests between rounds settles and trims there, seldom and in bulk.
// Ticks take the work back if that stops, or if there is much of it.
// See journal/decisions/speed/chores-between-rounds.md.

// DoChores settles about budget entries at most, and returns how many. If those were
// all that could settle, it trims the logs, and ticks leave both to the next call until a time.
func (s *Replica) DoChores(budget int, until stamp.Time) (settled int, done bool) {
	return s.upkeep.doChores(budget, until)
}

func (s *upkeep) doChores(budget int, until stamp.Time) (settled int, done bool) {
	if logs, unsettled := s.HeapBytes(); !s.areFew(max(logs, unsettled)) {
		s.choresUntil = 0
		return 0, true
	}
	before := s.unsettled()
	if done = s.store.Settle(budget); done {
		s.retention.trimLogs()
		s.choresUntil = until
	}
	return before - s.unsettled(), done
}

// putsOffChores reports whether a tick leaves its settling and trimming to doChores. Meanwhile the logs grow only by what is unsettled.
func (s *upkeep) putsOffChores() bool {
	_, _, unsettled := s.store.Sizes()
	return s.env.Mono < s.choresUntil && s.areFew(unsettled)
}

// areFew reports whether neither the time that so many bytes take nor their memory matters.
func (s *upkeep) areFew(bytes int64) bool {
	return bytes < min(maxChoreBytes, s.env.UnsettledBytes/2, s.env.ThinBytes/2) && s.spilled.Empty()
}
