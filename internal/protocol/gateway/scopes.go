package gateway

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// ErrAcrossScopes refuses an atomic write whose commit record would take a value out of its regions.
var ErrAcrossScopes = errors.New("ERR the keys of one atomic write or decision must be kept in the same regions, and these are in different scopes; nothing was written")

var errScopesUnsure = fmt.Errorf("%w the keys seem to be in different scopes, but this node may have missed a change; nothing was written", ErrTryAgain)

// shardOf returns the shard that holds a key.
func (g *Gateway) shardOf(key []byte) keyspace.Shard {
	shard := keyspace.ShardOf(key, g.env.Map.Shards)
	if g.env.Scopes == nil {
		return shard
	}
	return g.env.Map.ShardIn(g.env.Scopes.Of(key), shard)
}

// shardBeside returns a key's shard among those of the regions that hold another.
func (g *Gateway) shardBeside(other keyspace.Shard, key []byte) keyspace.Shard {
	m := g.env.Map
	return m.ShardIn(m.SetOf(other), keyspace.ShardOf(key, m.Shards))
}

// Exists reports whether the cluster has a shard, as far as the node knows.
func (g *Gateway) Exists(shard keyspace.Shard) bool {
	m := g.env.Map
	return int(shard) < m.Shards || g.env.Scopes != nil && m.Numbers(m.SetOf(shard)) && slices.Contains(g.env.Scopes.Sets, m.SetOf(shard))
}

// shardsInUse yields the shards that may have keys, in order.
func (g *Gateway) shardsInUse(yield func(keyspace.Shard) bool) {
	for _, set := range g.env.Scopes.InUse() {
		if set != topology.Everywhere && g.env.Map.Abandoned(set) {
			continue
		}
		for shard := range g.env.Map.ShardsOf(set) {
			if !yield(shard) {
				return
			}
		}
	}
}

// lists reports whether a listing may be at a shard.
func (g *Gateway) lists(shard uint64) bool {
	return shard < uint64(len(g.routes)) && g.Exists(keyspace.Shard(shard)) && g.env.Map.SetOf(keyspace.Shard(shard)).Has(g.home)
}

// nextListed returns the first shard from this one on whose keys a listing shows, which
// are those that the region holds. After the last it returns zero.
func (g *Gateway) nextListed(from int) keyspace.Shard {
	m := g.env.Map
	for _, set := range g.env.Scopes.InUse() {
		if first := int(m.ShardIn(set, 0)); set.Has(g.home) && from < first+m.Shards {
			return keyspace.Shard(max(from, first))
		}
	}
	return 0
}

// refuseForScopes ends or holds an Op whose keys cannot be reached as it would reach them, and
// reports whether it did. It leaves only the parts of such keys unanswered.
func (g *Gateway) refuseForScopes(op *Op) bool {
	if g.env.Scopes == nil {
		return op.Kind == Decide && g.refuseForHomes(op)
	}
	var err error
	for i := 0; i < len(op.Keys) && err == nil; i++ {
		err = g.checkScope(op, op.Keys[i])
	}
	if err == nil {
		return g.refuseForHomes(op)
	}
	// A peer sends a newer table ahead of its answer.
	if errors.Is(err, ErrAcrossScopes) && g.answeredSince < op.since {
		g.network.AskTheTime(op.since)
		op.heldFor = errScopesUnsure
		return true
	}
	g.split(op)
	for i := range op.parts {
		p := &op.parts[i]
		p.done = !slices.ContainsFunc(op.keys[p.first:p.end], func(key []byte) bool { return g.checkScope(op, key) != nil })
	}
	if errors.Is(err, ErrTryAgain) {
		g.counts.Refusals++
	}
	g.finish(op, err)
	return true
}

func (g *Gateway) checkScope(op *Op, key []byte) error {
	table := g.env.Scopes
	switch set := table.Of(key); {
	case table.Fences(key):
		return fmt.Errorf("%w the scope of keys that begin with %q is being changed; nothing was done", ErrTryAgain, table.Change.Prefix)
	case op.is(writes) && set != table.Of(op.Keys[0]):
		// A change does not wait for nodes without replicas, so this one's table may be old.
		if g.justResumed() || g.CutOff() {
			return errScopesUnsure
		}
		return ErrAcrossScopes
	case !set.Has(g.home):
		return g.checkFar(op, set)
	}
	return nil
}
