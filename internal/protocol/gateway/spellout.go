package gateway

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// How an Op leaves the short path. It becomes what it would have been by now on the long one,
// but with a part for each key.

// sweepUsual spells out the usual Ops that the rest of a tick may have to hedge or refuse.
func (g *Gateway) sweepUsual(prompt bool) {
	// An Op that is only in queues has as long as in isOnItsWay.
	queueing := min(queueStages*g.Queueing(), maxQueueing)
	limit := leastReadWait/2 + queueing
	g.entry.Sweep(min(g.patience(g.self), g.holdLimit(true), limit), func(c *usual.Call, key int) bool {
		age := g.env.Mono - c.Began
		if age >= limit || !prompt {
			return age >= limit
		}
		p := g.partOf(c, key)
		late, _ := g.hasHadItsTime(&p, age, p.queued)
		return late
	})
}

// partOf returns the part that stands for one of a call's keys.
func (g *Gateway) partOf(c *usual.Call, key int) part {
	at := c.Places[key]
	p := part{shard: at.Shard, first: key, end: key + 1, done: c.Open&(1<<key) == 0}
	p.to, p.sentAt, p.firstAt, p.out = at.Lane.Peer.(*peer), c.Began, c.Began, 1
	p.firstOwn, p.queued = p.to == g.self, c.Held&(1<<key) == 0 && c.Manner&usual.Fresh == 0
	if place := slices.Index(g.routes[p.shard], p.to); place >= 0 {
		p.tried = 1 << place
	}
	return p
}

func (o *entryOwner) SpellOut(c *usual.Call) {
	g, op := (*Gateway)(o), c.Op.(*Op)
	g.inFlight--
	g.track(op)
	g.bind(op)
	g.round++
	op.short, op.started, op.spelled, op.round, op.open, op.Withheld = false, true, true, g.round, 0, 0
	g.spelled[c.Number()] = op.partID(0)

	req, tokenCut := &op.request, op.Token.Cut
	g.describeRead(op, op.Keys)
	req.Verb, req.Read.Load = c.Manner.Verb(), op.Load
	if req.Verb == wire.Snapshot {
		req.Cut, req.Now = c.View()
		req.Read.TokenCut = tokenCut
	}
	op.past, op.now, op.raised = c.Past, c.Now, false
	op.keys, op.order, op.parts = op.keys[:0], op.order[:0], op.parts[:0]
	for i, key := range op.Keys {
		p := g.partOf(c, i)
		op.keys, op.order, op.parts = append(op.keys, key), append(op.order, keyPlace(i)), append(op.parts, p)
		if p.done {
			op.answeredIn |= 1 << g.home
			continue
		}
		op.open, op.Results[i] = op.open+1, Result{}
		if p.to != g.self {
			g.counts.Forwarded++
		}
	}
}

func (o *entryOwner) Late(from *usual.Lane, m *wire.Reply) {
	number, key := usual.CallOf(m.ID)
	if first, waits := o.spelled[number]; waits {
		reply := *m
		reply.ID = first + uint64(key)
		(*Gateway)(o).onReply(from.Peer.(*peer), &reply)
	}
}
