package gateway

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A Sync raises its token to cover every write that some regions had acknowledged when it began.
// It asks one aggregator of each, which polls that region's shards; see gathering.go.
//
// No clock is used. An acknowledged write is on two replicas, so the one that is asked has it
// once a peer has reported. And its past was under a floor when it was logged, so a cut cannot
// leave the token waiting for another region.
//
// A read leaves no trace for a poll, and nor does a write in another region. Whoever needs those
// covered makes a Pin: a write that changes no value, and depends on its token's past.

// cookieSilence is how long a region may be silent before browsers stop waiting for it.
// Their cookies keep a token for as long.
const cookieSilence = 60 * stamp.Second

// Mark returns this region's mark.
func (g *Gateway) Mark() (token.Mark, error) {
	return token.Mark{Cluster: g.env.Map.Cluster, Regions: 1 << g.home, Era: g.env.UnbrokenSince()}, g.Admit(new(token.Token))
}

// barrier is a Sync.
type barrier struct {
	basic
	// era is the latest that a poll has met.
	era stamp.Time
}

func (c *barrier) start(g *Gateway) {
	if c.poll(g) {
		g.finish(c.Op, nil)
	}
}

func (c *barrier) absorb(_ *Gateway, _ *part, m *wire.Reply) {
	c.era = max(c.era, m.Era)
}

func (c *barrier) next(g *Gateway) {
	if c.polled(g) {
		g.finish(c.Op, nil)
	}
}

// polled is poll after a round.
func (c *barrier) polled(g *Gateway) (covered bool) {
	switch {
	case c.request.Verb != wire.Barrier:
		c.forgetDropped()
		return c.poll(g)
	case g.missedNewRegion(c.Op):
		g.refuse(c.Op, errNoRegion)
		return false
	}
	if err := g.checkLeavers(c.Op); err != nil {
		g.refuse(c.Op, err)
		return false
	}
	c.Token.Saw(&c.past, c.now)
	c.Token.Values = c.Token.Values || g.knowsOfValues()
	return c.inEra(g)
}

// missedNewRegion reports whether a Sync of every region has met one that this node did not know of.
func (g *Gateway) missedNewRegion(op *Op) bool {
	for r, at := range op.past {
		if at != 0 && (op.answeredIn|g.env.Retired)&(1<<r) == 0 {
			return op.Marks.RegionsOf(0) != 0
		}
	}
	return false
}

// poll starts a round or ends the Op, unless the token covers its marks already.
func (c *barrier) poll(g *Gateway) (covered bool) {
	op := c.Op
	if g.judgeDropped(op) {
		return false
	}
	var regions uint8
	for _, m := range op.Marks {
		named, err := g.regionsOf(m)
		if err != nil {
			g.finish(op, err)
			return false
		}
		regions |= named
	}
	if c.era = g.env.UnbrokenSince(); regions == 0 {
		return c.inEra(g)
	}
	g.requestFor(&op.Token, nil, new(wire.Request))
	for r := range stamp.Region(stamp.MaxRegions) {
		switch {
		case regions&(1<<r) == 0:
		case r == g.home:
			op.parts = append(op.parts, part{})
		default:
			op.parts = append(op.parts, part{far: farRoute{regions: [2]stamp.Region{r}, count: 1}})
		}
	}
	g.startRound(op, wire.Barrier)
	return false
}

// regionsOf returns the regions to poll for a mark, or why that would be in vain.
func (g *Gateway) regionsOf(m token.Mark) (regions uint8, _ error) {
	for r := range stamp.Region(stamp.MaxRegions) {
		live := g.env.Map.Live(r)
		switch {
		case m.Regions&(1<<r) == 0, m.Cluster == 0 && !live:
		case g.env.Map.Regions[r] == nil:
			return 0, errNoRegion
		case !live && g.leftWhole(r):
			regions |= 1 << g.home
		case !live:
			return 0, lostBecause("its mark names region %s, which was retired", g.regionName(r))
		case r != g.home && g.listen(r) == nodeview.Unheard:
			if !m.Cookie || g.silenceOf(r) < cookieSilence {
				return 0, g.cutOffFrom(r)
			}
		case r != g.home && g.far.ops >= maxInFlight/4:
			return 0, errFarBusy
		default:
			regions |= 1 << r
		}
	}
	return regions, nil
}

// unpolled is the refusal of a Sync that has run out of time.
func (g *Gateway) unpolled(op *Op) error {
	r := g.home
	if i := slices.IndexFunc(op.parts, func(p part) bool { return !p.done && p.isFar() }); i >= 0 {
		r = op.parts[i].far.regions[0]
	}
	return fmt.Errorf("%w; it waited for every shard of region %s to answer", errReadLate, g.regionName(r))
}

// inEra refuses a mark of an earlier era, since no poll can find a write that was destroyed.
func (c *barrier) inEra(g *Gateway) bool {
	switch {
	case slices.ContainsFunc(c.Marks, func(m token.Mark) bool { return m.Cluster != 0 && m.Era < c.era }):
		g.finish(c.Op, lostBecause("its mark is from before the data loss or restart from disks of %s", recovery.Date(c.era)))
	case slices.ContainsFunc(c.Marks, func(m token.Mark) bool { return m.Era > c.era }):
		g.refuse(c.Op, errOtherHistory)
	default:
		return true
	}
	return false
}
