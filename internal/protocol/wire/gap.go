package wire

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Gap is a stretch of history that a replica took in compacted form. A view that passes a
// non-zero entry of Low must also cover that region's entry of Ends. The regions' parts are
// kept apart, since one may end where the regional cut cannot go, as while a group is down.
type Gap struct {
	Low  stamp.Vector
	Ends [stamp.MaxRegions]stamp.Vector
}

// Open reports whether there is a gap.
func (g *Gap) Open() bool { return g.Low != stamp.Vector{} }

// Add widens g to include a stretch of region r's writes.
func (g *Gap) Add(r stamp.Region, low stamp.Time, end *stamp.Vector) {
	if g.Low[r] == 0 || low < g.Low[r] {
		g.Low[r] = low
	}
	g.Ends[r].Merge(end)
}

// Merge widens g to include o.
func (g *Gap) Merge(o *Gap) {
	for r, low := range &o.Low {
		if low != 0 {
			g.Add(stamp.Region(r), low, &o.Ends[r])
		}
	}
}

// Drop forgets region r's part.
func (g *Gap) Drop(r stamp.Region) { g.Low[r], g.Ends[r] = 0, stamp.Vector{} }

// EndBy lowers every end's time of region r to t.
func (g *Gap) EndBy(r stamp.Region, t stamp.Time) {
	for o := range g.Ends {
		g.Ends[o][r] = min(g.Ends[o][r], t)
	}
}

// High returns the end of all parts together.
func (g *Gap) High() (high stamp.Vector) {
	for r := range g.Ends {
		high.Merge(&g.Ends[r])
	}
	return high
}

// Entered reports whether v passes the start of the gap.
func (g *Gap) Entered(v *stamp.Vector) bool {
	for r, low := range &g.Low {
		if low != 0 && v[r] > low {
			return true
		}
	}
	return false
}

// EndFor returns what a view must cover for having passed v. One part's end may lie in another part.
func (g *Gap) EndFor(v *stamp.Vector) (end stamp.Vector) {
	for again := true; again; {
		again = false
		for r, low := range &g.Low {
			if low != 0 && max(v[r], end[r]) > low && !end.Covers(&g.Ends[r]) {
				end.Merge(&g.Ends[r])
				again = true
			}
		}
	}
	return end
}

func (c *codec) gap(g *Gap) {
	c.vector(&g.Low)
	ends := g.Ends != [stamp.MaxRegions]stamp.Vector{}
	if c.flags(&ends); !ends && c.reading {
		clear(g.Ends[:])
	}
	for r := 0; ends && r < len(g.Ends); r++ {
		c.vector(&g.Ends[r])
	}
}
