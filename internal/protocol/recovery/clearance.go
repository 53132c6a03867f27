package recovery

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Clearance is a Gate in brief, with no pointers. It passes no read that the Gate would
// refuse or limit, and passes those of every session that began after the last recovery.
type Clearance struct {
	// doubtful says that the Gate has anything on record, and shut that it must judge every read.
	doubtful, shut bool
	// visited has a bit for each retired region whose visitors may be refused.
	visited uint8
	// era is that of the shard's last loss.
	era stamp.Time
	// refused spans each region's refused times.
	refused [stamp.MaxRegions]stamp.Interval
	// unlimited is the least view at which LimitSnapshot does nothing.
	unlimited stamp.Vector
}

// Brief sets c to the Gate as it stands.
func (g *Gate) Brief(c *Clearance) {
	shut := g.Doubts.Impugned || g.expectedLoss() != stamp.Never
	c.doubtful = g.lossy|g.refusing != 0 || shut
	if !c.doubtful {
		return
	}
	*c = Clearance{doubtful: true, shut: shut, visited: g.refusing & g.view.Retired}
	for r := range topology.RegionsIn(g.lossy) {
		c.era, c.unlimited[r] = max(c.era, g.latest[r].At), g.latest[r].Recovered+1
	}
	for r := range topology.RegionsIn(g.refusing) {
		times := g.refused[r]
		if c.visited&(1<<r) != 0 {
			times = g.outlivedOutages(r)
		} else if g.regions != topology.Everywhere {
			c.unlimited.Raise(r, times[len(times)-1].To+1)
		}
		if len(times) > 0 {
			c.refused[r] = stamp.Interval{From: times[0].From, To: times[len(times)-1].To}
		}
	}
}

// Passes reports whether a read needs no word from the Gate itself.
func (c *Clearance) Passes(view *nodeview.View, req *wire.Request) bool {
	if view.Exceeded(TokenCut(req)) || lostInFormerScope(view, req) || req.Read.Shared && !c.passesAll(view, req) {
		return false
	}
	if !c.doubtful {
		return true
	}
	for r := range c.refused {
		if hasTimeIn(req, stamp.Region(r), c.refused[r:r+1]) {
			return false
		}
	}
	return !c.shut && req.Era >= c.era && req.Visited&c.visited == 0 && (req.Verb != wire.Snapshot || req.Cut.Covers(&c.unlimited))
}

// passesAll reports whether no time that the sessions of a shared read may have is refused.
func (c *Clearance) passesAll(view *nodeview.View, req *wire.Request) bool {
	for i := 0; view.Scopes != nil && i < len(view.Scopes.Losses); i++ {
		if slices.ContainsFunc(req.Keys, view.Scopes.Losses[i].Covers) {
			return false
		}
	}
	for r := 0; c.doubtful && r < len(c.refused); r++ {
		if least := req.Read.TokenCut[r]; least != 0 && least <= c.refused[r].To && req.Cut[r] >= c.refused[r].From {
			return false
		}
	}
	return !view.Exceeded(&req.Cut)
}
