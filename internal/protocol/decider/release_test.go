package decider

import (
	"bytes"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// depsKeeper is a member that keeps its entries' dependencies.
type depsKeeper struct{ *member }

func (m depsKeeper) Log(key []byte, record mvcc.Record, deps stamp.Vector) uint64 {
	position := m.member.Log(key, record, deps)
	m.log[position-1].Deps = deps
	return position
}

// An heir may find the release in another region's name, with nothing but its dependencies to go by.
func TestAReleaseDependsOnEveryResultBeforeIt(t *testing.T) {
	moved := topology.Home{Region: 1, Waits: topology.Waits{Since: [stamp.MaxRegions]uint64{1}}}
	for seed := range uint64(50) {
		g := newGroup(seed)
		for _, m := range g.members {
			m.Replica = depsKeeper{m}
		}
		for i := range 3000 {
			if g.step(); i < 300 && i%10 == 0 {
				g.call("ledger", keycmd.Command("INCR"), func(keycmd.Reply) {})
			} else if i == 300 {
				for _, m := range g.members {
					m.env.Scopes = &topology.Scopes{Homes: topology.Homes{Epoch: 1, List: []topology.Home{moved}}}
				}
			}
		}
		release, result := g.members[0].store[string(reservedKey(releaseClass, 0))], g.members[0].store["ledger"]
		if release == nil {
			t.Fatalf("seed %d: no release was made", seed)
		}
		for _, m := range g.members {
			for _, e := range m.log {
				if result != nil && bytes.Equal(e.Key, result.Key) && e.Version == result.Version && e.From <= release.Deps[0] {
					result = nil
				}
			}
		}
		if result != nil {
			t.Errorf("seed %d: the release depends on %d, and the last result is of %d", seed, release.Deps[0], result.From)
		}
	}
}
