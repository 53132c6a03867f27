package gateway

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// atomicWrite is what the steps write. It owns its bytes.
type atomicWrite struct {
	mark mvcc.Mark
	// marking is the record that each key is marked with.
	marking mvcc.Record
	// commit is the record's value, or nil if that is lost or is to stay. Changes is what it holds.
	commit  []byte
	changes []Change
	// packedCommit, unless nil, is written in place of commit. It may differ in a retry.
	packedCommit []byte
}

func (a *atomicWrite) markOfMessage() {
	for i := range a.changes {
		a.changes[i].OfMessage = true
	}
	a.commit = wire.EncodeChanges(a.changes)
}

// shortenTTLs takes off what has passed by the write's version, from which a commit record's
// TTLs count. A value that has ended reads as a miss, and is no reason to refuse the others.
func (a *atomicWrite) shortenTTLs(spent stamp.Time) {
	if spent == 0 || !slices.ContainsFunc(a.changes, func(ch Change) bool { return ch.TTL != 0 }) {
		return
	}
	for i := range a.changes {
		switch ch := &a.changes[i]; {
		case ch.TTL == 0:
		case ch.TTL > spent:
			ch.TTL -= spent
		default:
			*ch = Change{Key: ch.Key, Delete: true, OfMessage: ch.OfMessage}
		}
	}
	a.commit = wire.EncodeChanges(a.changes)
}

// startStep begins a round with a part for each write of the step.
func (g *Gateway) startStep(op *Op, a *atomicWrite, step wire.Step) {
	g.listWrites(op, a, step)
	g.sendStep(op)
}

func (g *Gateway) listWrites(op *Op, a *atomicWrite, step wire.Step) {
	op.keys, op.parts = op.keys[:0], op.parts[:0]
	if step == wire.CommitStep || step == wire.RetireStep {
		op.keys, op.parts = append(op.keys, a.mark.CommitKey()), append(op.parts, part{shard: g.decidingShard(a.mark), end: 1})
	} else {
		op.keys, op.parts = slices.Grow(op.keys, len(a.changes)), slices.Grow(op.parts, len(a.changes))
		for i := range a.changes {
			key := a.changes[i].Key
			shard := g.shardBeside(g.decidingShard(a.mark), key)
			op.keys, op.parts = append(op.keys, key), append(op.parts, part{shard: shard, first: i, end: i + 1})
		}
	}
	op.request.Write.Step = step
}

// sendStep leaves a retirement to the next tick. Nobody waits for it, and there it shares
// the reports' packets and holds up no call.
func (g *Gateway) sendStep(op *Op) {
	queued := len(g.ready)
	op.deadline = max(op.deadline, g.env.Mono+g.writeWait(op))
	g.startRound(op, wire.Write)
	if op.request.Write.Step == wire.RetireStep {
		g.ready = g.ready[:queued]
	}
}

// describeStep gives req its step's write of the ith key.
func (a *atomicWrite) describeStep(req *wire.Request, i int) {
	version := a.mark.Version
	switch req.Write.Step {
	case wire.TrialStep, wire.MarkStep:
		req.Write.Record, req.Write.Deletes, req.Write.Retiming = a.marking, a.changes[i].Delete, stamp.Version{}
		if target := a.changes[i].Retimes; target != nil {
			req.Write.Record, req.Write.Deletes = a.mark.RetimingRecord(), true // the value takes no more room
			if target.Flags&mvcc.Dead == 0 {
				req.Write.Retiming = target.Version
			}
		}
	case wire.CommitStep:
		req.Write.Record = mvcc.Record{Version: version, Value: a.commit}
		if a.packedCommit != nil {
			req.Write.Record.Value = a.packedCommit
		}
		req.Write.Deletes = !slices.ContainsFunc(a.changes, func(c Change) bool { return !c.Delete })
	case wire.ApplyStep:
		req.Write.Record = a.changes[i].Record(version)
	default:
		req.Write.Record = mvcc.Record{Version: version.Plus(1), Flags: mvcc.Dead}
	}
}

// endStep follows a step whose writes have all been acknowledged.
func (a *atomicWrite) endStep(op *Op) {
	req := &op.request
	req.Cut.Merge(&op.past)
	if req.Write.Step == wire.CommitStep {
		// The list of recent writes cannot stand for several keys.
		op.Token.Saw(&req.Cut, a.mark.Version.Time)
		op.Token.FoldPassed(&req.Cut)
	}
}
