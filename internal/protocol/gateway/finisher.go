package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// tokenOf returns the token of a session that has read all that a replica has settled.
func (g *Gateway) tokenOf(settled stamp.Vector) token.Token {
	t := token.Token{Cluster: g.env.Map.Cluster, Era: g.env.Era}
	t.Cross(g.env.Restart)
	t.Saw(&settled, 0)
	return t
}

func (g *Gateway) startFinishing(op *Op) {
	g.finishers++
	op.Kind, op.Done = finishing, func(*Op) { g.finishers-- }
	g.startInBackground(op)
	g.requestFor(&op.Token, nil, &op.request)
	op.request.Homebound = false
}

// apply gives keys their values, and then retires the commit record if a has that.
func (g *Gateway) apply(a *atomicWrite, t token.Token) {
	op := &Op{Token: t}
	op.atomic = a
	g.startFinishing(op)
	g.startStep(op, wire.ApplyStep)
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
		g.apply(&atomicWrite{mark: mark, commit: commit, changes: changes}, g.tokenOf(settled))
	}
}

// MarkCheck is a search for the commit record of a mark.
type MarkCheck struct {
	mvcc.MarkedKey
	// Home is the shard of the marked key.
	Home keyspace.Shard
	op   Op
}

// CheckMark begins one, given how far the replica that holds the mark has settled.
func (g *Gateway) CheckMark(marked mvcc.MarkedKey, settled stamp.Vector) *MarkCheck {
	check := &MarkCheck{marked, g.shardBeside(g.decidingShard(marked.Mark), marked.Key), Op{Token: g.tokenOf(settled)}}
	g.startFinishing(&check.op)
	check.op.marks = []wire.KeyMark{{Mark: marked.Mark}}
	g.askForCommits(&check.op)
	g.startRound(&check.op, wire.Read)
	return check
}

// Conclude acts on a check that has ended, and reports whether its mark is to be dropped.
func (g *Gateway) Conclude(check *MarkCheck) (unmark bool) {
	commit := &check.op.commits[0]
	if check.op.Err != nil || !commit.Final {
		return false
	}
	if commit.Doubtful {
		// Other keys may have been given their values, so this one must not keep its old one.
		g.apply(&atomicWrite{mark: check.Mark, changes: []Change{{Key: check.Key, Delete: true}}}, check.op.Token)
	}
	return !commit.Doubtful
}

// View returns the view at which the check found no record.
func (c *MarkCheck) View() *stamp.Vector { return &c.op.Token.Cut }
