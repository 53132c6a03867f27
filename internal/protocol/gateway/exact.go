package gateway

import (
	"fmt"
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// How many reads make one snapshot: a Freeze gives a view, and each is then Exact at it.
//
// Replicas stamp an entry apart, so one that was on its way at that view may show at only some. That is
// harmless for a write of one key, since nothing in the view depends on it. But the commit record of
// an atomic write must count for all its keys or for none. So every node asks the same replica for it
// first, and a Get's Verdicts say what it was told, for its caller to compare.

// ErrThawed refuses an Exact read. Another replica may still have its view.
var ErrThawed = fmt.Errorf("%w a replica no longer has the versions of the session's view", ErrTryAgain)

// noSlot is the ID of a request whose answer is dropped.
const noSlot = (1<<slotBits - 1) << partBits

// freeze is a snapshot of no keys on every shard.
type freeze struct{ look }

func (c *freeze) start(g *Gateway) {
	op, req := c.Op, &c.request
	op.Token.Cut = op.Token.Past()
	if g.everyShard(op); !g.plan(op, nil) {
		return
	}
	req.Read.Freezes = true
	req.Cut.Raise(g.home, g.env.Now-nodeview.HorizonStep/4) // an idle node's floor may be behind another's next horizon
	g.startSnapshot(&c.look)
	// The round asks one replica of each shard, but any may serve the reads. These answers are dropped.
	all := wire.Request{ID: noSlot, Verb: wire.Snapshot, Read: wire.ReadArgs{Freezes: true, TokenCut: req.Read.TokenCut}}
	for i := range op.parts {
		shard := op.parts[i].shard
		for _, to := range g.routes[shard] {
			if g.open(to); to == g.self && g.local.Serving(shard) || to != g.self && to.up {
				g.network.Ask(to.id, shard, &all)
			}
		}
	}
}

func (c *freeze) next(g *Gateway) {
	c.Token.Saw(&c.request.Cut, c.request.Now)
	g.finish(c.Op, nil)
}

// startExact starts the first round of a planned Op.
func (g *Gateway) startExact(op *Op, verb wire.Verb) {
	req := &op.request
	if req.Cut != *op.Exact {
		g.finish(op, ErrThawed)
		return
	}
	req.Read.TokenCut, req.Now, req.Exact = req.Cut, readrule.SureOfExpiries(req.Cut[g.home]), verb == wire.List
	g.startRound(op, verb)
}

// noteVerdicts lists the commit records that the Op has read, each with a byte that says whether it counted.
func (l *look) noteVerdicts() {
	for i := range l.commits {
		c, counted := &l.commits[i], byte(0)
		if c.Found || c.Doubtful {
			counted = 1
		}
		l.Verdicts = append(append(l.Verdicts, byte(len(c.key)), counted), c.key...)
	}
}

// Verdicts remembers those of the reads of one snapshot.
type Verdicts map[string]byte

// Agree adds a read's verdicts, unless one differs from an earlier read's.
func (v Verdicts) Agree(text []byte) bool {
	more := Verdicts{}
	for len(text) > 0 {
		if len(text) < 2 || len(text) < 2+int(text[0]) {
			return false
		}
		end := 2 + int(text[0])
		key, counted := string(text[2:end]), text[1]
		if was, known := v[key]; known && was != counted {
			return false
		}
		more[key], text = counted, text[end:]
	}
	maps.Copy(v, more)
	return true
}

// chooseForCommits is choose, in an order that is the same at every node.
func (g *Gateway) chooseForCommits(shard keyspace.Shard, tried uint8) (best *peer, place int) {
	for _, replica := range g.env.Map.Group(g.home, shard) {
		place := slices.IndexFunc(g.routes[shard], func(p *peer) bool { return p.id == replica.Holder.Node })
		if place < 0 || tried&(1<<place) != 0 {
			continue
		}
		to := g.routes[shard][place]
		if g.open(to); to == g.self && g.local.Serving(shard) || to != g.self && to.up && !to.silent {
			return to, place
		}
	}
	return g.choose(shard, tried)
}
