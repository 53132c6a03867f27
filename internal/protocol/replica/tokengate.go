package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// tokenGate holds the times for which tokens are refused: by the replica's own
// doubts, and by those that its counterparts in other regions report.
type tokenGate struct {
	refused [stamp.MaxRegions]stamp.Intervals
	// refusing has a bit for each region that has any.
	refusing uint8
}

func (g *tokenGate) refuseTimes(r stamp.Region, times stamp.Intervals) {
	g.refused[r] = times
	g.refusing &^= 1 << r
	if len(times) > 0 {
		g.refusing |= 1 << r
	}
}

// hearRefusals takes what another region refuses. It is journalled, since that region may be
// out of reach after a restart, or retired.
func (s *Replica) hearRefusals(r stamp.Region, times stamp.Intervals) {
	if !slices.Equal(times, s.refused[r]) {
		s.refuseTimes(r, slices.Clone(times))
		s.history.unsaved = true
	}
}

// withoutHeld shortens the outage of region r in which the replica's watermark rests. It holds
// what that group's disks lack up to there, and this region's sessions take those times on. The
// group's audit would vouch for them, unless it finds a fork and falls silent.
// Times that were refused before may be of an earlier lost history, and stay so.
func (s *Replica) withoutHeld(r stamp.Region, times stamp.Intervals) stamp.Intervals {
	for _, in := range times {
		if t := s.watermark[r]; in.From < t && t < in.To {
			held := stamp.Intervals{{From: in.From, To: t}}
			return times.Without(held.Without(s.refused[r]...)...)
		}
	}
	return times
}

// addRefusals takes on another replica's for region r, but for those that the counterpart
// there has spoken of since.
func (s *Replica) addRefusals(r stamp.Region, times stamp.Intervals) {
	for len(times) > 0 && times[0].To <= s.origins[r].far.Watermark[r] {
		times = times[1:]
	}
	if r != s.home && len(times) > 0 {
		s.hearRefusals(r, s.refused[r].Union(times...))
	}
}

// AddRefusedBeyondCut adds the outages of other regions that no cut has entered. Once that of
// a third region has, its writes would not show here unless this one followed.
func (s *Replica) AddRefusedBeyondCut(all *[stamp.MaxRegions]stamp.Intervals) {
	for r := range topology.RegionsIn(s.refusing &^ s.env.Retired &^ (1 << s.home)) {
		times, first := s.refused[r], len(s.refused[r])
		for first > 0 && times[first-1].From >= max(s.env.Cut[r], s.env.stalledAbroad[r]) {
			first--
		}
		all[r] = all[r].Union(times[first:]...)
	}
}

// copyRefusals takes on those of a copy's source.
func (s *Replica) copyRefusals(source stamp.Region, m *wire.History) {
	theirs := m.Refused
	theirs[source] = m.Doubts.Outages
	if source != s.home && s.stuckSince != 0 && s.gatheredFar() == nil {
		s.refusedBefore = slices.Clone(theirs[s.home])
	}
	for r := range s.remotes {
		s.addRefusals(r, theirs[r])
	}
}

// recallOutages has a founder refuse again the outages of the history that it has recovered from
// another region. Any of them may have been a restore's, and its own disks may not know of it.
func (s *Replica) recallOutages() {
	far := s.gatheredFar()
	if far == nil {
		return
	}
	unrecovered := func(in stamp.Interval) bool { return in.To > far.Marks[s.home].Watermark }
	s.addDoubts(&wire.Doubts{Outages: slices.DeleteFunc(s.refusedBefore, unrecovered)})
}

// refuses reports whether any of a token's own times for region r is refused.
func (g *tokenGate) refuses(req *wire.Request, r stamp.Region) bool {
	return hasTimeIn(req, r, g.refused[r])
}

func hasTimeIn(req *wire.Request, r stamp.Region, times stamp.Intervals) bool {
	for i := range req.Dropped {
		if times.Has(req.Dropped[i][r]) {
			return true
		}
	}
	return times.Has(tokenTime(req, r)) || times.Has(req.Before[r])
}

// doubted reports whether the token may be of a history that the replica lacks.
func (s *Replica) doubted(req *wire.Request) bool {
	for r := range topology.RegionsIn(s.refusing &^ s.env.Retired) {
		if s.refuses(req, r) || s.doubtsView(req, r) {
			return true
		}
	}
	if s.doubts.impugned || s.doubts.Provisional && s.inLoss(req, s.home) {
		return true
	}
	return req.Verb == wire.Write && s.doubts.auditing() && s.namesUnheardTime(&req.Cut)
}

// doubtedForGood reports whether nobody is left who could vouch for a refused time.
func (s *Replica) doubtedForGood(req *wire.Request) bool {
	for r := range topology.RegionsIn(s.refusing & s.env.Retired) {
		if req.Visited&(1<<r) != 0 && s.refuses(req, r) || hasTimeIn(req, r, s.outlivedOutages(r)) {
			return true
		}
	}
	for r := range topology.RegionsIn(s.refusing &^ s.env.Retired) {
		times, heardAt := s.refused[r], s.origins[r].farAt
		current := r == s.home || heardAt != 0 && s.env.Mono-heardAt < silence
		if current && s.refuses(req, r) && s.env.AllHaveSpoken(times[len(times)-1].To) {
			return true
		}
	}
	return false
}

// outlivedOutages returns those of region r that the floor has passed. If r was retired
// before that, every session takes on a time of the next.
func (s *Replica) outlivedOutages(r stamp.Region) stamp.Intervals {
	times := s.refused[r]
	for len(times) > 0 && times[len(times)-1].To >= s.store.Horizon[r] {
		times = times[:len(times)-1]
	}
	return slices.Clip(times)
}

// mayBeRefused reports whether some group of this region may refuse a time. One that kept
// an active replica has no outage of its own, but knows that nobody served then.
func (s *Replica) mayBeRefused(t stamp.Time) bool {
	return s.refused[s.home].Has(t) || s.env.Uptime.Lacks(t)
}

// namesUnheardTime reports whether cut is past the watermark of a region that has yet
// to say which times it refuses. Readers of a write would take that time on.
func (s *Replica) namesUnheardTime(cut *stamp.Vector) bool {
	for r := range s.remotes {
		if s.origins[r].farAt == 0 && cut[r] > s.watermark[r] && s.env.Map.Live(r) {
			return true
		}
	}
	return false
}

// tokenCut returns the token's own times, which no floor has raised.
func tokenCut(req *wire.Request) *stamp.Vector {
	if req.Verb == wire.Snapshot {
		return &req.TokenCut
	}
	return &req.Cut
}

func tokenTime(req *wire.Request, r stamp.Region) stamp.Time { return tokenCut(req)[r] }
