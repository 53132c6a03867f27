package node

import (
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The node's part in scopes: which shards there are, and which one has a key. The table
// comes with the map, and from any node that has a newer one; see topology.Scopes.

// hearScopes takes on a table if it is newer, and passes it on before anything that
// follows from it.
func (n *outbox) hearScopes(table *topology.Scopes) {
	n.numberShards(table)
	if !n.env.HearScopes(table) {
		return
	}
	for _, s := range n.replicas {
		s.HearHomes()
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

// tickScopes sees to a change of homes, and looks for keys of the prefix whose scope is changing.
func (n *core) tickScopes() {
	if n.tickFence(); !n.env.Scopes.Changing() {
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
	// Durable says that a loss of power would leave the node that table.
	Durable bool `json:"durable,omitempty"`
	// Halted lists the shards that decide nothing until an operator resumes them, and
	// HaltedAt is the time of the latest loss that halted one.
	Halted   []keyspace.Shard `json:"halted,omitempty"`
	HaltedAt stamp.Time       `json:"halted_at,omitempty"`
	// Decided says that the node knows of decisions in its region, and AwaitsKeys that a change of homes has yet to bring it some keys.
	Decided    bool `json:"decided,omitempty"`
	AwaitsKeys bool `json:"awaits_keys,omitempty"`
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
	status := ScopesStatus{Table: table, Version: table.Current().Version, Durable: table != nil && n.env.ScopesDurable()}
	for _, s := range n.replicas {
		decided, awaited := s.HomesStatus()
		status.Decided, status.AwaitsKeys = status.Decided || decided, status.AwaitsKeys || awaited
		at, felt := s.HaltedAt()
		if status.HaltedAt = max(status.HaltedAt, at); felt {
			status.Halted = append(status.Halted, s.Shard())
		}
	}
	if !table.Changing() {
		return status
	}
	status.Vacancy, status.Live = replica.Vacant, liveRegions(n.env.Map)
	if !n.env.ScopesDurable() {
		status.Vacancy = replica.Looking
	}
	if n.serving() {
		status.Left.Decisions.Now = n.env.Now
		if table.Abandons(n.env.Map) != 0 {
			status.Left.At = max(n.env.Now, n.env.Era+1)
		}
	}
	for _, s := range n.replicas {
		if !table.Founds(s.Regions()) || s.Regions() == table.SetOf(&table.Change) {
			status.Vacancy = max(status.Vacancy, s.Vacancy())
		}
		if s.Regions() == table.Regions(table.Change.Prefix) {
			status.Left.Merge(s.Gate().LeftLoss())
			status.Left.Decisions.Merge(s.Handover())
		}
	}
	return status
}
