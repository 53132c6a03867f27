package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// The node's part in scopes: which shards there are, and which one has a key. The table
// comes with the map, and from any node that has a newer one; see topology.Scopes.

// ErrAcrossScopes refuses an atomic write whose commit record would take a value out of its regions.
var ErrAcrossScopes = errors.New("ERR the keys of one atomic write must be kept in the same regions, and these are in different scopes; nothing was written")

var errScopesUnsure = fmt.Errorf("%w the keys seem to be in different scopes, but this node may have missed a change; nothing was written", ErrTryAgain)

// shardOf returns the shard that holds a key.
func (n *core) shardOf(key []byte) keyspace.Shard {
	shard := keyspace.ShardOf(key, n.env.Map.Shards)
	if n.env.Scopes == nil {
		return shard
	}
	return n.env.Map.ShardIn(n.env.Scopes.Of(key), shard)
}

// shardBeside returns a key's shard among those of the regions that hold another.
func (n *core) shardBeside(other keyspace.Shard, key []byte) keyspace.Shard {
	m := n.env.Map
	return m.ShardIn(m.SetOf(other), keyspace.ShardOf(key, m.Shards))
}

// exists reports whether the cluster has a shard, as far as the node knows.
func (n *core) exists(shard keyspace.Shard) bool {
	m := n.env.Map
	return int(shard) < m.Shards || n.env.Scopes != nil && int(shard) < len(n.replicaOf) && slices.Contains(n.env.Scopes.Sets, m.SetOf(shard))
}

// shardsInUse yields the shards that may have keys, in order.
func (n *core) shardsInUse(yield func(keyspace.Shard) bool) {
	for _, set := range n.env.Scopes.InUse() {
		if set != topology.Everywhere && n.env.Map.Abandoned(set) {
			continue
		}
		for shard := range n.env.Map.ShardsOf(set) {
			if !yield(shard) {
				return
			}
		}
	}
}

// lists reports whether a listing may be at a shard.
func (n *core) lists(shard uint64) bool {
	return shard < uint64(len(n.replicaOf)) && n.exists(keyspace.Shard(shard)) && n.env.Map.SetOf(keyspace.Shard(shard)).Has(n.home)
}

// nextListed returns the first shard from this one on whose keys a listing shows, which
// are those that the region holds. After the last it returns zero.
func (n *core) nextListed(from int) keyspace.Shard {
	m := n.env.Map
	for _, set := range n.env.Scopes.InUse() {
		if first := int(m.ShardIn(set, 0)); set.Has(n.home) && from < first+m.Shards {
			return keyspace.Shard(max(from, first))
		}
	}
	return 0
}

// refuseForScopes ends an Op whose keys cannot be reached as it would reach them, and
// reports whether it did. It leaves only the parts of such keys unanswered.
func (n *entry) refuseForScopes(op *Op) bool {
	if n.env.Scopes == nil {
		return false
	}
	var err error
	for i := 0; i < len(op.Keys) && err == nil; i++ {
		err = n.checkScope(op, op.Keys[i])
	}
	if err == nil {
		return false
	}
	n.split(op)
	for i := range op.parts {
		p := &op.parts[i]
		p.done = !slices.ContainsFunc(op.keys[p.first:p.end], func(key []byte) bool { return n.checkScope(op, key) != nil })
	}
	if errors.Is(err, ErrTryAgain) {
		n.env.Counters.Refusals++
	}
	n.finish(op, err)
	return true
}

func (n *entry) checkScope(op *Op, key []byte) error {
	table := n.env.Scopes
	switch set := table.Of(key); {
	case table.Fences(key):
		return fmt.Errorf("%w the scope of keys that begin with %q is being changed; nothing was done", ErrTryAgain, table.Change.Prefix)
	case op.Kind == Atomic && set != table.Of(op.Keys[0]):
		// A change does not wait for nodes without replicas, so this one's table may be old.
		if n.justResumed() || n.CutOff() {
			return errScopesUnsure
		}
		return ErrAcrossScopes
	case !set.Has(n.home):
		return n.checkFar(op, set)
	}
	return nil
}

// hearScopes takes on a table if it is newer, and passes it on before anything that
// follows from it.
func (n *outbox) hearScopes(table *topology.Scopes) {
	n.numberShards(table)
	if !n.env.HearScopes(table) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(n.peers)) {
		if p := n.peers[id]; p.up {
			n.sendScopes(p)
		}
	}
}

func (n *outbox) sendScopes(p *peer) {
	if n.env.Scopes != nil {
		n.send(p, 0, &wire.Scopes{Table: n.env.Scopes})
	}
}

// numberShards makes room for the shards of a table.
func (n *core) numberShards(table *topology.Scopes) {
	for _, set := range table.Current().Sets {
		if more := (int(set)+1)*n.env.Map.Shards - len(n.replicaOf); more > 0 && n.env.Map.Numbers(set) {
			n.replicaOf = append(n.replicaOf, make([]*replica.Replica, more)...)
		}
	}
}

// tickScopes looks for keys of the prefix whose scope is changing.
func (n *core) tickScopes() {
	if !n.env.Scopes.Changing() {
		return
	}
	budget := keysPerTick
	for _, s := range n.replicas {
		budget = s.SeekKeys(budget)
		if budget <= 0 {
			n.busyAt = n.env.Mono
			return
		}
	}
}

// ScopesStatus says how far a node has come with the table of scopes.
type ScopesStatus struct {
	Table   *topology.Scopes       `json:"-"`
	Version topology.ScopesVersion `json:"version"`
	// Vacancy is zero unless a change is under way.
	Vacancy replica.Vacancy `json:"vacancy,omitempty"`
	// Left is what the replicas that the prefix leaves have lost.
	Left topology.LeftLoss `json:"left,omitzero"`
	// Live has a bit for each region that Vacancy leaves to speak for its own writes.
	Live uint8 `json:"live,omitempty"`
}

// Answers reports whether the finding is for a map's change, and allows for its retired regions.
func (s *ScopesStatus) Answers(m *topology.Map) bool {
	return s.Version == m.Scopes.Version && s.Live&^liveRegions(m) == 0
}

func liveRegions(m *topology.Map) (live uint8) {
	for r := range m.LiveIn(topology.Everywhere) {
		live |= 1 << r
	}
	return live
}

func (n *core) scopesStatus() ScopesStatus {
	table := n.env.Scopes
	status := ScopesStatus{Table: table, Version: table.Current().Version}
	if !table.Changing() {
		return status
	}
	status.Vacancy, status.Live = replica.Vacant, liveRegions(n.env.Map)
	if !n.env.ScopesDurable() {
		status.Vacancy = replica.Looking
	}
	if table.Abandons(n.env.Map) != 0 && n.serving() {
		status.Left.At = max(n.env.Now, n.env.Era+1)
	}
	for _, s := range n.replicas {
		if !table.Founds(s.Regions()) || s.Regions() == table.Change.Regions {
			status.Vacancy = max(status.Vacancy, s.Vacancy())
		}
		if s.Regions() == table.Regions(table.Change.Prefix) {
			status.Left.Merge(s.LeftLoss())
		}
	}
	return status
}
