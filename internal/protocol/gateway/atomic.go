package gateway

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// An atomic write gives several keys one version, in four steps. Each step is a round
// of ordinary writes, which depend on every write of the step before.
//
//  1. Mark each key. A mark has no value and hides nothing. Its key's readers need the
//     record's shard, so keys on other nodes wait until that shard has answered: if it
//     is out, they do not come to depend on it.
//  2. Commit, by writing a record that holds all the values. The client is answered.
//  3. Apply each value to its key.
//  4. Retire the record, by deleting it.
//
// Invariant: a view that shows any part contains every mark, and either the live
// record or every applied value. So a read that meets a mark looks the record up at
// the same view (marks.go), and waits for nobody. Without a record nothing is ever
// visible, and whoever holds one can take the last two steps (finisher.go).

var (
	errChanges    = fmt.Errorf("ERR an atomic write takes 1 to %d keys", keyspace.MaxKeysPerGet)
	errAtomicSize = fmt.Errorf("ERR the keys and values add up to over the limit of %d bytes for one atomic write", keyspace.MaxValueBytes)
)

// Change is one key's part of an atomic write.
type Change = wire.Change

// atomicWrite is what the steps write. It owns its bytes.
type atomicWrite struct {
	mark mvcc.Mark
	// marking is the record that each key is marked with.
	marking mvcc.Record
	// commit is the record's value, or nil if that is lost or is to stay. Changes is what it holds.
	commit  []byte
	changes []Change
	// later has the marks that wait for a second round.
	later []part
	// packedCommit, unless nil, is written in place of commit. It may differ in a retry.
	packedCommit []byte
	// hasTurn says that the write counts among those under way; see turns.go.
	hasTurn bool
}

// lastChanges returns the last change of each key, in the order of keys.
func lastChanges(changes []Change) []Change {
	order := make([]int, len(changes))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(bytes.Compare(changes[a].Key, changes[b].Key), b-a) })
	last := make([]Change, 0, len(changes))
	for _, i := range order {
		if len(last) == 0 || !bytes.Equal(last[len(last)-1].Key, changes[i].Key) {
			last = append(last, changes[i])
		}
	}
	return last
}

// prepareAtomic checks an Atomic's changes, and takes its Keys and Value from them.
func (op *Op) prepareAtomic() error {
	if len(op.Changes) == 0 || len(op.Changes) > keyspace.MaxKeysPerGet {
		return errChanges
	}
	if slices.ContainsFunc(op.Changes, func(ch Change) bool { return ch.TTL < 0 || ch.TTL > stamp.Never/2 }) {
		return errTTL
	}
	// Only a delete tells what each change found. Otherwise a key is looked up once,
	// however often it is named: a hot key has many marks to go through.
	last := lastChanges(op.Changes)
	named := last
	if op.deletes() {
		named = op.Changes
	}
	op.Keys = op.Keys[:0]
	for i := range named {
		op.Keys = append(op.Keys, named[i].Key)
	}
	commit := wire.EncodeChanges(last)
	if len(commit) > keyspace.MaxValueBytes {
		return errAtomicSize
	}
	changes, err := wire.DecodeChanges(commit)
	if err != nil {
		return errKeySize
	}
	for i := range changes {
		changes[i].Packed = last[i].Packed
	}
	op.atomic = &atomicWrite{commit: commit, changes: changes}
	return nil
}

// deletes reports whether the Op deletes a key.
func (op *Op) deletes() bool {
	return op.Kind == Del || slices.ContainsFunc(op.Changes, func(ch Change) bool { return ch.Delete })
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
			*ch = Change{Key: ch.Key, Delete: true}
		}
	}
	a.commit = wire.EncodeChanges(a.changes)
}

func (g *Gateway) startAtomic(op *Op, version stamp.Version) {
	a := op.atomic
	a.shortenTTLs(op.ttlSpent(version))
	for i := range a.changes {
		ch := &a.changes[i]
		ch.Packed = g.vetPacked(op, ch.Key, ch.Value, ch.Packed)
	}
	a.packedCommit = wire.PackChanges(a.changes)
	a.mark = mvcc.Mark{Version: version, Shard: g.shardOf(a.changes[0].Key)}
	a.marking = a.mark.Record()
	if !g.startTrial(op) {
		g.startMarking(op)
	}
}

func (g *Gateway) startMarking(op *Op) {
	g.listWrites(op, wire.MarkStep)
	// Two replicas of the record's shard have just answered a plain write's first round.
	if !op.Plain {
		g.putOffOtherNodes(op)
	}
	g.sendStep(op)
}

// putOffOtherNodes keeps for a second round the marks of shards that could outlive the record's.
func (g *Gateway) putOffOtherNodes(op *Op) {
	a := op.atomic
	op.parts = slices.DeleteFunc(op.parts, func(p part) bool {
		first := p.shard == a.mark.Shard || g.onSameNodes(p.shard, a.mark.Shard)
		if !first {
			a.later = append(a.later, p)
		}
		return !first
	})
}

// onSameNodes reports whether this region holds both shards, on one replica set.
func (g *Gateway) onSameNodes(a, b keyspace.Shard) bool {
	return len(g.routes[a]) > 0 && !slices.ContainsFunc(g.routes[a], func(p *peer) bool { return !slices.Contains(g.routes[b], p) })
}

// startStep begins a round with a part for each write of the step.
func (g *Gateway) startStep(op *Op, step wire.Step) {
	g.listWrites(op, step)
	g.sendStep(op)
}

func (g *Gateway) listWrites(op *Op, step wire.Step) {
	a := op.atomic
	op.keys, op.parts = op.keys[:0], op.parts[:0]
	if step == wire.CommitStep || step == wire.RetireStep {
		op.keys, op.parts = append(op.keys, a.mark.CommitKey()), append(op.parts, part{shard: g.decidingShard(a.mark), end: 1})
	} else {
		for i := range a.changes {
			key := a.changes[i].Key
			shard := g.shardBeside(g.decidingShard(a.mark), key)
			op.keys, op.parts = append(op.keys, key), append(op.parts, part{shard: shard, first: i, end: i + 1})
		}
	}
	op.request.Step = step
}

// sendStep leaves a retirement to the next tick. Nobody waits for it, and there it shares
// the reports' packets and holds up no call.
func (g *Gateway) sendStep(op *Op) {
	queued := len(g.ready)
	op.deadline = max(op.deadline, g.env.Mono+g.writeWait(op))
	g.startRound(op, wire.Write)
	if op.request.Step == wire.RetireStep {
		g.ready = g.ready[:queued]
	}
}

// describe gives req its step's write of the ith key.
func (a *atomicWrite) describe(req *wire.Request, i int) {
	version := a.mark.Version
	switch req.Step {
	case wire.TrialStep, wire.MarkStep:
		req.Record, req.Deletes, req.Retiming = a.marking, a.changes[i].Delete, stamp.Version{}
		if target := a.changes[i].Retimes; target != nil {
			req.Record, req.Deletes = a.mark.RetimingRecord(), true // the value takes no more room
			if target.Flags&mvcc.Dead == 0 {
				req.Retiming = target.Version
			}
		}
	case wire.CommitStep:
		req.Record = mvcc.Record{Version: version, Value: a.commit}
		if a.packedCommit != nil {
			req.Record.Value = a.packedCommit
		}
		req.Deletes = !slices.ContainsFunc(a.changes, func(c Change) bool { return !c.Delete })
	case wire.ApplyStep:
		req.Record = a.changes[i].Record(version)
	default:
		req.Record = mvcc.Record{Version: version.Plus(1), Flags: mvcc.Dead}
	}
}

// endStep follows a step whose writes have all been acknowledged.
func (g *Gateway) endStep(op *Op) {
	req := &op.request
	if req.Step == wire.TrialStep {
		g.startMarking(op)
		return
	}
	req.Cut.Merge(&op.past)
	if req.Step == wire.CommitStep || req.Step == wire.ApplyStep {
		// The list of recent writes cannot stand for several keys.
		op.Token.Saw(&req.Cut, op.atomic.mark.Version.Time)
		op.Token.FoldPassed(&req.Cut)
	}
	switch {
	case req.Step == wire.RetireStep || op.atomic.commit == nil:
		g.finish(op, nil)
	case len(op.atomic.later) > 0:
		op.parts, op.atomic.later = op.atomic.later, nil
		g.sendStep(op)
	case op.Kind == finishing || req.Step == wire.MarkStep:
		g.startStep(op, req.Step+1)
	case op.Plain && req.Step == wire.CommitStep:
		// Listings and counts look at no commit record, so the values go first.
		g.startStep(op, wire.ApplyStep)
	default:
		rest := &Op{Kind: finishing, Done: func(*Op) {}, progress: progress{tail: tail{atomic: op.atomic, request: *req}}}
		g.startInBackground(rest)
		g.startStep(rest, req.Step+1)
		g.finish(op, nil)
	}
}

// committed reports whether the Op is an atomic write that can no longer fail.
func (op *Op) committed() bool { return op.Kind == Atomic && op.request.Step > wire.CommitStep }

// startInBackground tracks an Op of the node's own, whose first round the caller starts.
func (g *Gateway) startInBackground(op *Op) {
	op.since, op.deadline, op.started = g.env.Mono, g.env.Mono+g.writeWait(op), true
	g.track(op)
}
