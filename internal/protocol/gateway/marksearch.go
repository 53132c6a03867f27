package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// MarkCheck is a search for the commit record of a mark.
type MarkCheck struct {
	mvcc.MarkedKey
	// Home is the shard of the marked key.
	Home keyspace.Shard
	op   Op
	// commit is what was found.
	commit wire.Absence
}

// CheckMark begins one, given how far the replica that holds the mark has settled.
func (g *Gateway) CheckMark(marked mvcc.MarkedKey, settled stamp.Vector) *MarkCheck {
	check := &MarkCheck{MarkedKey: marked, Home: g.shardBeside(g.decidingShard(marked.Mark), marked.Key)}
	check.op.Kind, check.op.Token = checking, g.tokenOf(settled)
	g.clearUp(&check.op)
	c := g.inBackground(&check.op).(*markSearch)
	c.outcome = check
	c.start(g)
	return check
}

type markSearch struct {
	look
	outcome *MarkCheck
}

func (c *markSearch) start(g *Gateway) {
	c.marks = []wire.KeyMark{{Mark: c.outcome.Mark}}
	g.askForCommits(&c.look)
	g.startRound(c.Op, wire.Read)
}

func (c *markSearch) next(g *Gateway) {
	c.outcome.commit = c.commits[0].Absence
	c.Token.Saw(&c.past, c.now)
	g.finish(c.Op, nil)
}

// Conclude acts on a check that has ended, and reports whether its mark is to be dropped.
func (g *Gateway) Conclude(check *MarkCheck) (unmark bool) {
	commit := check.commit
	if check.op.Err != nil || !commit.Final {
		return false
	}
	if commit.Doubtful {
		// Other keys may have been given their values, so this one must not keep its old one.
		g.apply(&atomicWrite{mark: check.Mark, changes: []Change{{Key: check.Key, Delete: true}}}, check.op.Token, nil)
	}
	return !commit.Doubtful
}

// View returns the view at which the check found no record.
func (c *MarkCheck) View() *stamp.Vector { return &c.op.Token.Cut }
