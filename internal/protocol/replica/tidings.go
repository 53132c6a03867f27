package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// tidings let a region outside a scope vouch for the time in which the scope had no writes.
//
// Such a region may hear one of the scope's for longer than the others do. Its sessions then
// take on times that the scope's shards would never reach, and that a retirement would count
// as lost. So a stream's watermark goes no further than tidings of each scope's logs have,
// and whoever has those passes them on to the scope's regions once they miss their origin.
//
// Both maps are by the unscoped shard of the same slots.
type tidings struct {
	// twins are the node's replicas of scopes.
	twins map[keyspace.Shard][]*Replica
	// latest has those with the highest watermark, for each set and origin.
	latest map[keyspace.Shard][]wire.Tidings
}

// twinLag is how far a stream waits for a scope's group. One that is further behind is out.
const twinLag = 2 * nodeview.IdleBeat

func (s *seat) unscoped() keyspace.Shard { return s.env.Map.ShardIn(topology.Everywhere, s.shard) }

func (s *Replica) addTwin() {
	t := &s.env.tidings
	if t.twins == nil {
		*t = tidings{twins: map[keyspace.Shard][]*Replica{}, latest: map[keyspace.Shard][]wire.Tidings{}}
	}
	if s.regions != topology.Everywhere {
		t.twins[s.unscoped()] = append(t.twins[s.unscoped()], s)
	}
}

func (s *Replica) dropTwin() {
	twins := s.env.tidings.twins
	twins[s.unscoped()] = slices.DeleteFunc(twins[s.unscoped()], func(twin *Replica) bool { return twin == s })
}

// tellOfScopes sends tidings along the direct streams, and notes how far those may now vouch.
func (s *streams) tellOfScopes() {
	s.toldThrough = 0
	for _, twin := range s.env.tidings.twins[s.shard] {
		watermark, o := twin.watermark[s.home], twin.local()
		doubtful := twin.gate.Doubts.Auditing() || twin.gate.Doubts.Unasked || twin.gate.WithholdsWatermark(0)
		if !twin.current || doubtful || twin.regions == 1<<s.home || watermark < s.watermark[s.home]-twinLag {
			continue
		}
		s.toldThrough = recovery.Earliest(s.toldThrough, watermark)
		twin.journal.coverGiven(watermark)
		m := &wire.Tidings{Set: twin.regions, Origin: s.home, Epoch: o.epoch, Held: o.held(), Branches: o.branches(), Watermark: watermark}
		for i := range s.subs {
			if sub := &s.subs[i]; s.direct(sub) && !m.Set.Has(sub.node.Region()) && s.roomFor(sub) > 0 {
				s.send(sub.node, m)
			}
		}
	}
}

func (s *inbound) onTidings(m *wire.Tidings) {
	all := s.env.tidings.latest[s.shard]
	i := slices.IndexFunc(all, func(t wire.Tidings) bool { return t.Set == m.Set && t.Origin == m.Origin })
	if i < 0 {
		s.env.tidings.latest[s.shard] = append(all, *m)
	} else if m.Epoch > all[i].Epoch || m.Epoch == all[i].Epoch && m.Watermark > all[i].Watermark {
		all[i] = *m
	}
}

// passOnTidings sends those of an origin to each replica of the scopes in region r.
func (s *streams) passOnTidings(origin, r stamp.Region) {
	for _, m := range s.env.tidings.latest[s.shard] {
		if m.Origin != origin || !m.Set.Has(r) || m.Set.Has(s.home) {
			continue
		}
		for _, replica := range s.env.Map.Group(r, s.shard) {
			for node := range claimants(replica) {
				s.send(node, &m)
			}
		}
	}
}

func (s *inbound) tickTidings() {
	if s.regions != topology.Everywhere {
		s.takeTidings()
	} else {
		s.streams.passOnMissedTidings()
	}
}

// passOnMissedTidings sends them to the regions that no longer hear their origins.
func (s *streams) passOnMissedTidings() {
	if s.env.Scopes == nil || s.env.Mono-s.passedOnAt < renewEvery {
		return
	}
	s.passedOnAt = s.env.Mono
	for r := range s.remotes {
		if f := &s.origins[r].inboundStream; s.env.Mono-f.farAt < silence {
			for origin := range topology.RegionsIn(f.far.Silent &^ s.env.Retired) {
				s.passOnTidings(origin, r)
			}
		}
	}
}

// takeTidings raises the watermarks for which the replica lacks no entry. While a region's
// final time is being found they must stand still, or aggregators would find different ones.
func (s *inbound) takeTidings() {
	for _, m := range s.env.tidings.latest[s.unscoped()] {
		r, o := m.Origin, &s.origins[m.Origin]
		if m.Set != s.regions || r == s.home || (s.env.Retired&^s.env.Sealed)&(1<<r) != 0 {
			continue
		}
		if m.Watermark > s.watermark[r] && m.Epoch == o.epoch && !o.forked && o.held() == m.Held && o.branches() == m.Branches {
			s.watermark[r] = m.Watermark
			s.replica.progressed()
		}
	}
}

func (o *origin) branches() (names [topology.Replicas]uint32) {
	for j := range o.logs {
		names[j] = o.logs[j].branch()
	}
	return names
}
