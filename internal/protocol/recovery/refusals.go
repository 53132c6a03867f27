package recovery

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// refusals holds the times for which tokens are refused: by the replica's own
// doubts, and by those that its counterparts in other regions report.
type refusals struct {
	refused [stamp.MaxRegions]stamp.Intervals
	// refusing has a bit for each region that has any.
	refusing uint8
}

// RefuseTimes replaces those of region r.
func (g *refusals) RefuseTimes(r stamp.Region, times stamp.Intervals) {
	g.refused[r] = times
	g.refusing &^= 1 << r
	if len(times) > 0 {
		g.refusing |= 1 << r
	}
}

// Refused returns region r's times for which tokens are refused.
func (g *refusals) Refused(r stamp.Region) stamp.Intervals { return g.refused[r] }

// counterpart is the last report of the same replica in another region.
type counterpart struct {
	// heardAt is when that came, and through the watermark that it had for its own region.
	heardAt, through stamp.Time
}

// HearCounterpart takes the report of the same replica in region r.
func (g *Gate) HearCounterpart(r stamp.Region, m *wire.Progress) {
	g.counterparts[r] = counterpart{g.view.Mono, m.Watermark[r]}
	g.hearRefusals(r, g.WithoutHeld(r, m.Refused))
	g.ledger.stalledAbroad.Merge(&m.Stalled)
}

// ForgetCounterparts is for a replica that becomes active, and must hear them anew.
func (g *Gate) ForgetCounterparts() { clear(g.counterparts[:]) }

// hearRefusals takes what another region refuses. It is journalled, since that region may be
// out of reach after a restart, or retired.
func (g *Gate) hearRefusals(r stamp.Region, times stamp.Intervals) {
	if !slices.Equal(times, g.refused[r]) {
		g.RefuseTimes(r, slices.Clone(times))
		g.Unsaved = true
	}
}

// WithoutHeld shortens the outage of region r in which the replica's watermark rests. It holds
// what that group's disks lack up to there, and this region's sessions take those times on. The
// group's audit would vouch for them, unless it finds a fork and falls silent.
// Times that were refused before may be of an earlier lost history, and stay so.
func (g *Gate) WithoutHeld(r stamp.Region, times stamp.Intervals) stamp.Intervals {
	for _, in := range times {
		if t := g.watermark[r]; in.From < t && t < in.To {
			held := stamp.Intervals{{From: in.From, To: t}}
			return times.Without(held.Without(g.refused[r]...)...)
		}
	}
	return times
}

// AddRefusals takes on another replica's for region r, but for those that the counterpart
// there has spoken of since.
func (g *Gate) AddRefusals(r stamp.Region, times stamp.Intervals) {
	for len(times) > 0 && times[0].To <= g.counterparts[r].through {
		times = times[1:]
	}
	if r != g.home && len(times) > 0 {
		g.hearRefusals(r, g.refused[r].Union(times...))
	}
}

// AddRefusedBeyondCut adds the outages of other regions that no cut has entered. Once that of
// a third region has, its writes would not show here unless this one followed.
func (g *Gate) AddRefusedBeyondCut(all *[stamp.MaxRegions]stamp.Intervals) {
	for r := range topology.RegionsIn(g.refusing &^ g.view.Retired &^ (1 << g.home)) {
		times, first := g.refused[r], len(g.refused[r])
		for first > 0 && times[first-1].From >= max(g.view.Cut[r], g.ledger.stalledAbroad[r]) {
			first--
		}
		all[r] = all[r].Union(times[first:]...)
	}
}

// refuses reports whether any of a token's own times for region r is refused.
func (g *refusals) refuses(req *wire.Request, r stamp.Region) bool {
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
func (g *Gate) doubted(req *wire.Request) bool {
	for r := range topology.RegionsIn(g.refusing &^ g.view.Retired) {
		if g.refuses(req, r) || g.doubtsView(req, r) {
			return true
		}
	}
	if g.Doubts.Impugned || g.Doubts.Provisional && g.inLoss(req, g.home) {
		return true
	}
	return req.Verb == wire.Write && g.Doubts.Auditing() && g.namesUnheardTime(&req.Cut)
}

// doubtedForGood reports whether nobody is left who could vouch for a refused time.
func (g *Gate) doubtedForGood(req *wire.Request) bool {
	for r := range topology.RegionsIn(g.refusing & g.view.Retired) {
		if req.Visited&(1<<r) != 0 && g.refuses(req, r) || hasTimeIn(req, r, g.outlivedOutages(r)) {
			return true
		}
	}
	for r := range topology.RegionsIn(g.refusing &^ g.view.Retired) {
		times, heardAt := g.refused[r], g.counterparts[r].heardAt
		current := r == g.home || heardAt != 0 && g.view.Mono-heardAt < nodeview.Silence
		if current && g.refuses(req, r) && g.view.AllHaveSpoken(times[len(times)-1].To) {
			return true
		}
	}
	return false
}

// outlivedOutages returns those of region r that the floor has passed. If r was retired
// before that, every session takes on a time of the next.
func (g *Gate) outlivedOutages(r stamp.Region) stamp.Intervals {
	times := g.refused[r]
	for len(times) > 0 && times[len(times)-1].To >= g.horizon[r] {
		times = times[:len(times)-1]
	}
	return slices.Clip(times)
}

// MayBeRefused reports whether some group of this region may refuse a time. One that kept
// an active replica has no outage of its own, but knows that nobody served then.
func (g *Gate) MayBeRefused(t stamp.Time) bool {
	return g.refused[g.home].Has(t) || g.ledger.Uptime.Lacks(t)
}

// Undoubted returns the latest stretch of local times of which none MayBeRefused.
func (g *Gate) Undoubted() stamp.Interval {
	times := stamp.Interval{To: stamp.Never}
	if up := g.ledger.Uptime.Intervals; len(up) > 0 {
		times = up[len(up)-1]
	}
	if refused := g.refused[g.home]; len(refused) > 0 {
		times.From = max(times.From, refused[len(refused)-1].To)
	}
	return times
}

// namesUnheardTime reports whether cut is past the watermark of a region that has yet
// to say which times it refuses. Readers of a write would take that time on.
func (g *Gate) namesUnheardTime(cut *stamp.Vector) bool {
	for r := range g.liveRemotes {
		if g.counterparts[r].heardAt == 0 && cut[r] > g.watermark[r] {
			return true
		}
	}
	return false
}

// TokenCut returns the token's own times, which no floor has raised.
func TokenCut(req *wire.Request) *stamp.Vector {
	switch {
	case req.Read.Shared:
		return &noTimes
	case req.Verb == wire.Snapshot:
		return &req.Read.TokenCut
	}
	return &req.Cut
}

// noTimes is all that the sessions of a shared read are known to have seen. Only a Clearance can judge them.
var noTimes stamp.Vector

// tokenTime returns the token's own time for region r.
func tokenTime(req *wire.Request, r stamp.Region) stamp.Time { return TokenCut(req)[r] }

// doubtsView reports whether a snapshot's other parts may show a history of region r that
// this shard lacks. They can if they are read in another region, which holds no replica of it.
func (g *Gate) doubtsView(req *wire.Request, r stamp.Region) bool {
	return g.regions != topology.Everywhere && req.Verb == wire.Snapshot && g.refused[r].Has(req.Cut[r])
}

// stopBeforeDoubts keeps a client from joining a part to any such.
func (g *Gate) stopBeforeDoubts(view, until *stamp.Vector) {
	if g.regions == topology.Everywhere {
		return
	}
	for r := range topology.RegionsIn(g.refusing &^ g.view.Retired) {
		for _, in := range g.refused[r] {
			if in.To > view[r] {
				until[r] = min(until[r], in.From)
			}
		}
	}
}
