package gateway

import (
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// How an Op leaves the short path. It becomes what it would have been by now on the long one,
// but with a part for each key.

// sweepUsual spells out the usual Ops that the rest of a tick may have to hedge or refuse.
func (g *Gateway) sweepUsual(prompt bool) {
	g.entry.TakeAnswers()
	limit := leastReadWait/2 + g.timeForQueues()
	g.prompt = prompt
	g.entry.Sweep(min(g.patience(g.self), g.holdLimit(true), limit), func(c *usual.Call, key int) bool {
		age := g.env.Mono - c.Began
		if c.Rides&(1<<key) != 0 { // its crowd is hedged
			return g.hasNoTimeLeft(c.Op.(*Op))
		} else if age >= limit || !prompt {
			return age >= limit
		}
		p := g.partOf(c, key)
		late, _ := g.hasHadItsTime(&p, age, p.queued)
		return late
	})
}

// hasNoTimeLeft reports whether an Op will be refused by the next tick, even if it is only in queues.
func (g *Gateway) hasNoTimeLeft(op *Op) bool {
	return g.env.Mono+max(g.env.Tuning.Heartbeat, g.flushGap) >= op.deadline+g.timeForQueues()
}

func (o *entryOwner) Hedge(crowd *usual.Crowd) (next *usual.Lane, hopeless bool) {
	g := (*Gateway)(o)
	p := g.partOf(&crowd.Call, 0)
	p.sentAt, p.tried = crowd.SentAt, p.tried|crowd.Tried
	late, silent := g.hasHadItsTime(&p, g.env.Mono-p.sentAt, p.queued)
	if !late || !g.prompt {
		return nil, false
	}
	if silent {
		g.suspect(p.to)
	}
	to, _ := g.choose(p.shard, p.tried)
	// One that is kept waiting may need more than some of its riders do.
	if hopeless = crowd.Held != 0 && g.env.Mono-crowd.Began >= nodeview.ReadWait/2; to == nil || hopeless || !g.isWorthACopy(&p, to) {
		return nil, hopeless
	}
	g.counts.Hedges++
	crowd.Tried = p.tried
	return &to.lane, false
}

// partOf returns the part that stands for one of a call's keys.
func (g *Gateway) partOf(c *usual.Call, key int) part {
	at := c.Places[key]
	p := part{shard: at.Shard, first: key, end: key + 1, done: c.Open&(1<<key) == 0}
	p.to, p.sentAt, p.firstAt, p.out = at.Lane.Peer.(*peer), c.Began, c.Began, 1
	p.firstOwn, p.queued = p.to == g.self, c.Held&(1<<key) == 0 && c.Manner&usual.Fresh == 0
	p.kept = c.Held&(1<<key) != 0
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
	g.spelled[c.Number()], op.partPerKey = op.partID(0), true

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
		switch rides := c.Rides&(1<<i) != 0; {
		case rides && g.hasNoTimeLeft(op): // a flood of such requests would keep the next crowds from their answers
			op.parts[i].tried = math.MaxUint8
		case rides:
			op.parts[i] = part{shard: p.shard, first: i, end: i + 1}
			g.ready = append(g.ready, op.partID(i))
		case p.to != g.self:
			g.counts.Forwarded++
		}
	}
	if op.open == 0 {
		g.ready = append(g.ready, op.partID(0))
	}
}

func (o *entryOwner) Awaits(number uint64) bool {
	_, waits := o.spelled[number]
	return waits
}

func (o *entryOwner) Late(from *usual.Lane, m *wire.Reply) {
	number, key := usual.CallOf(m.ID)
	first, waits := o.spelled[number]
	if !waits {
		return
	}
	g, reply := (*Gateway)(o), *m
	if reply.ID = first + uint64(key); m.Outcome != wire.Held {
		g.onReply(from.Peer.(*peer), &reply)
	} else if op, i := g.lookUp(reply.ID); op != nil { // from now on its age is a wait for the token
		p := &op.parts[i]
		p.queued, p.kept = false, p.to == from.Peer
	}
}
