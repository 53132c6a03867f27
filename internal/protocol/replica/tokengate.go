package replica

import (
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

// refuses reports whether any of a token's own times for region r is refused.
func (g *tokenGate) refuses(req *wire.Request, r stamp.Region) bool {
	times := g.refused[r]
	for i := range req.Dropped {
		if times.Has(req.Dropped[i][r]) {
			return true
		}
	}
	return times.Has(tokenTime(req, r)) || times.Has(req.Before[r])
}

// doubted reports whether the token may be of a history that the replica lacks.
func (s *Replica) doubted(req *wire.Request) bool {
	for r := range regionsIn(s.refusing &^ s.env.Retired) {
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
	for r := range regionsIn(s.refusing &^ s.env.Retired) {
		times := s.refused[r]
		current := r == s.home || s.env.Mono-s.origins[r].farAt < silence
		if current && s.refuses(req, r) && s.env.AllHaveSpoken(times[len(times)-1].To) {
			return true
		}
	}
	return false
}

// mayBeRefused reports whether some group of this region may refuse a time. One that kept
// an active replica has no outage of its own, but knows that nobody served then.
func (s *Replica) mayBeRefused(t stamp.Time) bool {
	return s.refused[s.home].Has(t) || s.env.Uptime.lacks(t)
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

// tokenTime returns the token's own time for region r, which no floor has raised.
func tokenTime(req *wire.Request, r stamp.Region) stamp.Time {
	if req.Verb == wire.Snapshot {
		return req.TokenCut[r]
	}
	return req.Cut[r]
}
