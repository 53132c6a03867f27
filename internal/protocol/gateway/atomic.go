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

// atomic takes the steps that a client waits for.
type atomic struct {
	write
	*atomicWrite
	// later has the marks that wait for a second round.
	later []part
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

// check also takes the Op's Keys from its changes.
func (c *atomic) check(g *Gateway) error {
	if len(c.Changes) == 0 || len(c.Changes) > keyspace.MaxKeysPerGet {
		return errChanges
	}
	if slices.ContainsFunc(c.Changes, func(ch Change) bool { return ch.TTL < 0 || ch.TTL > stamp.Never/2 }) {
		return errTTL
	}
	if slices.ContainsFunc(c.Changes, func(ch Change) bool { return ch.Retimes != nil && mvcc.Decided(ch.Retimes) }) {
		return errRetimesDecided
	}
	// Only a delete tells what each change found. Otherwise a key is looked up once,
	// however often it is named: a hot key has many marks to go through.
	last := lastChanges(c.Changes)
	named := last
	if c.deletes() {
		named = c.Changes
	}
	c.Keys = c.Keys[:0]
	for i := range named {
		c.Keys = append(c.Keys, named[i].Key)
	}
	if err := c.encode(last); err != nil {
		return err
	}
	err := c.write.check(g)
	c.writeBytes = len(c.commit)
	if c.ID != (stamp.Version{}) { // writes that were given one ID must not share a commit record
		c.digest, c.tooLateAt = keyspace.Hash(c.commit), c.firstExpiry()
	}
	return err
}

// encode gives the write its own copy of its last changes.
func (c *atomic) encode(last []Change) error {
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
	c.atomicWrite = &atomicWrite{commit: commit, changes: changes}
	return nil
}

// firstExpiry returns when the first TTL ends of a write that MustLive, or zero.
func (c *atomic) firstExpiry() (at stamp.Time) {
	for i := 0; c.MustLive && i < len(c.changes); i++ {
		if ttl := c.changes[i].TTL; ttl != 0 && (at == 0 || c.ID.Time+ttl < at) {
			at = c.ID.Time + ttl
		}
	}
	return at
}

func (c *atomic) admit(g *Gateway) (final bool, err error) {
	// Its values are logged in the commit record, and then under each key.
	final, err = g.admitWrite(&c.write, 2*ifLarge(c.writeBytes))
	switch {
	case c.writeBytes > largeBytes && !c.charge.admitted:
		c.atomicWrite = nil // no budget counts a copy while it is held
	case err == nil && c.atomicWrite == nil:
		err = c.encode(lastChanges(c.Changes))
	}
	if err == nil && !g.takeTurn(c) {
		err = errNoTurn
	}
	return final, err
}

func (c *atomic) start(g *Gateway) {
	if c.begin(g) {
		c.send(g)
	}
}

func (c *atomic) describe(p *part) *wire.Request {
	if c.request.Verb == wire.Write {
		c.describeStep(&c.request, p.first)
	}
	return c.look.describe(p)
}

func (c *atomic) next(g *Gateway) {
	op, step := c.Op, c.request.Write.Step
	if c.request.Verb != wire.Write {
		if c.looked(g) {
			c.send(g)
		}
		return
	}
	if step == wire.TrialStep {
		g.startMarking(c)
		return
	}
	switch c.endStep(op); {
	case step == wire.MarkStep && c.committedTooLate(g):
		g.refuse(op, ErrLapsed)
	case len(c.later) > 0:
		c.parts, c.later = c.later, nil
		g.sendStep(op)
	case step == wire.MarkStep:
		g.startStep(op, c.atomicWrite, step+1)
	default:
		g.finishLater(c.atomicWrite, op)
		g.finish(op, nil)
	}
}

func (c *atomic) end(g *Gateway, err error) error {
	g.endTurn(c, err)
	return err
}

func (c *atomic) send(g *Gateway) {
	a, version := c.atomicWrite, c.version
	if c.FixedVersion {
		a.markOfMessage()
	}
	a.shortenTTLs(c.ttlSpent(version))
	c.writeBytes = len(a.commit)
	for i := range a.changes {
		ch := &a.changes[i]
		ch.Packed = g.vetPacked(c.Op, ch.Key, ch.Value, ch.Packed)
	}
	a.packedCommit = wire.PackChanges(a.changes)
	a.mark = mvcc.Mark{Version: version, Shard: g.shardOf(a.changes[0].Key)}
	a.marking = a.mark.Record()
	if !g.startTrial(c) {
		g.startMarking(c)
	}
}

func (g *Gateway) startMarking(c *atomic) {
	g.listWrites(c.Op, c.atomicWrite, wire.MarkStep)
	// Two replicas of the record's shard have just answered a plain write's first round.
	if !c.Plain {
		g.putOffOtherNodes(c)
	}
	g.sendStep(c.Op)
}

// putOffOtherNodes keeps for a second round the marks of shards that could outlive the record's.
func (g *Gateway) putOffOtherNodes(c *atomic) {
	c.parts = slices.DeleteFunc(c.parts, func(p part) bool {
		first := p.shard == c.mark.Shard || g.onSameNodes(p.shard, c.mark.Shard)
		if !first {
			c.later = append(c.later, p)
		}
		return !first
	})
}

// onSameNodes reports whether this region holds both shards, on one replica set.
func (g *Gateway) onSameNodes(a, b keyspace.Shard) bool {
	return len(g.routes[a]) > 0 && !slices.ContainsFunc(g.routes[a], func(p *peer) bool { return !slices.Contains(g.routes[b], p) })
}
