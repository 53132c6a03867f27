package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// finisher takes the last steps of an atomic write, for which no client waits.
type finisher struct {
	basic
	*atomicWrite
}

// start takes the step after that of the request.
func (c *finisher) start(g *Gateway) { g.startStep(c.Op, c.atomicWrite, c.request.Write.Step+1) }

func (c *finisher) describe(p *part) *wire.Request {
	c.describeStep(&c.request, p.first)
	return &c.request
}

func (c *finisher) next(g *Gateway) {
	if c.endStep(c.Op); c.request.Write.Step == wire.RetireStep || c.commit == nil {
		g.finish(c.Op, nil)
	} else {
		c.start(g)
	}
}

func (g *Gateway) startFinisher(op *Op, a *atomicWrite) {
	op.Kind, op.writeBytes = finishing, len(a.commit)
	g.large.add(op, ifLarge(op.writeBytes))
	c := g.inBackground(op).(*finisher)
	c.atomicWrite = a
	c.start(g)
}

// finishLater takes over from a client's write, in the same region.
func (g *Gateway) finishLater(a *atomicWrite, client *Op) {
	op := &Op{Done: func(*Op) {}}
	op.request, op.far.homed, op.decidedIn = client.request, client.far.homed, client.decidedIn
	g.startFinisher(op, a)
}

// apply gives keys their values, and then retires the commit record if a has that. It does so where a client's Op
// is made, unless that is nil.
func (g *Gateway) apply(a *atomicWrite, t token.Token, client *Op) {
	op := &Op{Token: t}
	if client != nil {
		op.far.homed, op.decidedIn = client.far.homed, client.decidedIn
	}
	g.clearUp(op)
	op.request.Write.Step = wire.CommitStep
	g.startFinisher(op, a)
}

// clearUp readies an Op that is about somebody else's write, and counts it.
func (g *Gateway) clearUp(op *Op) {
	g.finishers++
	op.Done = func(*Op) { g.finishers-- }
	g.requestFor(&op.Token, nil, &op.request)
}

// tokenOf returns the token of a session that has read all that a replica has settled.
func (g *Gateway) tokenOf(settled stamp.Vector) token.Token {
	t := token.Token{Cluster: g.env.Map.Cluster, Era: g.env.Era}
	t.Cross(g.env.Restart)
	t.Saw(&settled, 0)
	return t
}

// Finishing reports whether any work is under way on atomic writes that were left open.
func (g *Gateway) Finishing() bool { return g.finishers > 0 }

// FinishWrite takes the last steps of an atomic write, given its commit record and how far
// the replica that holds it has settled.
func (g *Gateway) FinishWrite(mark mvcc.Mark, commit []byte, settled stamp.Vector) {
	if len(commit) > largeBytes && g.large.bytes > finisherBudgets*g.largeBudget() {
		return
	}
	if changes, err := wire.DecodeChanges(commit); err == nil && len(changes) > 0 {
		g.apply(&atomicWrite{mark: mark, commit: commit, changes: changes}, g.tokenOf(settled), nil)
	}
}
