package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// The fast path for forwarded reads. Most Ops are Gets of one key that another node
// answers at the first asking. Between their steps their memory leaves the processor's
// cache, so their cost is the cache lines that they touch. Such an Op is "brief": it uses
// only its head, which ends with the first fields of progress.
//
// Invariant: the rest of a brief Op is as Reset left it, which reads as no write and no
// lease. It has no command. Whatever needs that or its request calls spellOut first.

// Prefetch fetches the Op's head, for one who is about to use it.
func (op *Op) Prefetch() {
	prefetch.Head(op, &op.tail)
}

// beginBrief reports whether it has begun an admitted Get.
func (g *Gateway) beginBrief(op *Op) bool {
	t, req := &op.Token, &g.briefRequest
	if len(op.Keys) != 1 || op.Plain || op.Load != nil || t.Restart != g.env.Restart || t.Before != (stamp.Vector{}) || t.Previous != 0 {
		return false
	}
	p := g.onePart(op)
	to, place := g.choose(p.shard, 0)
	if to == nil || to == g.self || g.outages[p.shard] != nil {
		return false
	}
	g.round++
	g.unbind(op)
	op.brief, op.round, op.open = true, g.round, 1
	g.describeBrief(op, req)
	if req.Read.Own.Log != 0 { // the token no longer tells of that write
		g.spellOut(op)
		op.request.Read.Own = req.Read.Own
	}
	req.ID, req.Keys = op.partID(0), op.Keys
	g.ask(to, place, p, req)
	req.Keys = nil
	return true
}

func (g *Gateway) describeBrief(op *Op, req *wire.Request) {
	g.requestFor(&op.Token, op.Keys, req)
	req.Verb, req.Read.MaxValue, req.Read.ReadsThrough = wire.Read, op.MaxValue, op.ReadsThrough
}

// spellOut makes a brief Op like any other, in the same round.
func (g *Gateway) spellOut(op *Op) {
	if op.brief {
		op.brief = false
		op.oneKey()
		g.bind(op)
		g.describeBrief(op, &op.request)
	}
}

// endsBrief reports whether a reply is all that a brief Op needs.
func endsBrief(m *wire.Reply) bool {
	return m.Outcome == wire.OK && len(m.Values) == 1 && len(m.Marks) == 0
}

func (g *Gateway) endBrief(op *Op, m *wire.Reply) {
	op.Token.Cross(m.Restart)
	op.Token.Saw(&m.Past, m.Now)
	op.take(&op.Results[0], &m.Values[0])
	op.Withheld = m.Values[0].Withheld
	g.finish(op, nil)
}
