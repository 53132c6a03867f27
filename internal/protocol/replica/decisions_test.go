package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestDecisionsHoldThePurgeWhileTheirProposalIsOpen(t *testing.T) {
	const since, now = 1000 * stamp.Second, 2000 * stamp.Second
	env := &Env{
		View:   nodeview.View{Self: topology.MakeID(0, 1), Map: &topology.Map{Shards: 1}, Now: now},
		Arenas: slab.Arenas{slab.NewOnHeap()}, Out: &sink{}, Rand: rand.New(rand.NewPCG(1, 2)),
	}
	env.Map.Regions[0] = new(topology.Region)
	env.Init()
	s := New(env, 0)
	s.phase, s.watermark[0], s.store.Horizon[0] = wire.Active, now, now
	for i, want := range []stamp.Time{since, now} {
		proposal := wire.Proposal{Open: want == since, Since: since}
		s.store.Put(decider.ProposalKeys[0], mvcc.Record{Version: stamp.Version{Time: since, Rand: uint64(i)}, Value: proposal.Append(nil)})
		if s.upkeep.advancePurge(); s.stable != want {
			t.Errorf("with open %t, the stable time is %d, and not %d", proposal.Open, s.stable, want)
		}
	}
}
