package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/cut"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A retired region's history must cover what was viewed, even if the one disk that had it is lost.
func TestAFreshReadGoesPastTheCutOnlyForAWriteThatNeedsIt(t *testing.T) {
	const held, twoHave, oneHas = start - 60*ms, start - 40*ms, start - 20*ms
	for depends, want := range map[stamp.Time]stamp.Time{twoHave: twoHave, twoHave + 1: oneHas} {
		s, _ := activeReplica()
		s.env.Map.Regions[1] = &topology.Region{}
		s.env.Cut[1], s.env.CutPoll.Found = twoHave, cut.Finding{Arrived: stamp.Vector{1: oneHas}, Most: start, All: start}
		write := remoteEntry(start-ms, 0, 1)
		write.Origin, write.Deps = 0, stamp.Vector{1: depends}
		s.store.Add(write)
		view := mvcc.View{At: stamp.Vector{stamp.Never, held}, Fresh: true}
		if s.awaitsPoll(&wire.Request{Verb: wire.Fresh, Keys: [][]byte{write.Key}}, &view, 0) || view.At[1] != want {
			t.Errorf("for a write that depends on %d, the view is %d, not %d", depends, view.At[1], want)
		}
	}
}

func TestOnlyWhatAFreshReadGivesCountsAsViewed(t *testing.T) {
	const floor, depends, arrived = start - 60*ms, start - 40*ms, start - 20*ms
	s, _ := activeReplica()
	s.env.Map.Regions[1] = &topology.Region{}
	s.watermark, s.floors[0][1] = stamp.Vector{start, arrived}, depends+ms
	s.env.Cut[1], s.env.CutPoll.Found = floor, cut.Finding{Arrived: stamp.Vector{1: arrived}, Most: start, All: start}
	write := remoteEntry(start-ms, 0, 1)
	write.Origin, write.Deps = 0, stamp.Vector{1: depends}
	s.store.Add(write)
	reply := s.look(&wire.Request{Verb: wire.Fresh, Keys: [][]byte{write.Key}}, 0)
	if viewed := s.env.Viewed[1]; !reply.Values[0].Found || viewed != reply.Past[1] || viewed == arrived {
		t.Errorf("the reply is %+v, and %d counts as viewed", reply, viewed)
	}
}
