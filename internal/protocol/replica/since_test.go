package replica

import (
	"math"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestACopyLeavesOutOnlyOldPlainValues(t *testing.T) {
	const since = start - stamp.Second
	source, _ := activeReplica()
	for key, r := range map[string]mvcc.Record{
		"old":     {Version: stamp.Version{Time: since - 1}},
		"new":     {Version: stamp.Version{Time: since}},
		"filled":  {Version: stamp.Version{Time: 1}, Flags: mvcc.Filled},
		"deleted": {Version: stamp.Version{Time: 1}, Flags: mvcc.Dead},
	} {
		source.store.Put([]byte(key), r)
	}
	var state wire.State
	source.scanInto(&state, 0, math.MaxInt, since)
	var keys []string
	for _, r := range state.Records {
		keys = append(keys, string(r.Key))
	}
	if slices.Sort(keys); !slices.Equal(keys, []string{"deleted", "filled", "new"}) {
		t.Errorf("copied %q", keys)
	}
}

func TestOldValuesAreLeftOutOnlyWhileEveryReplicaMustHaveThem(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(*Replica)
		sent   bool
	}{
		"nothing":      {func(*Replica) {}, false},
		"a retirement": {func(s *Replica) { s.env.Retired = 1 << 2 }, true},
		"a loss":       {func(s *Replica) { s.gate.NoteLoss(1, wire.Loss{At: start}) }, true},
	} {
		s, _ := activeReplica()
		s.store.Put([]byte("fare"), mvcc.Record{Version: stamp.Version{Time: start / 2}, Value: []byte("455")})
		c.happen(s)
		s.copySource.sendStep(topology.MakeID(0, 2), &wire.Copy{Origins: allOrigins, Bytes: 1 << 20, Since: start})
		if sent := s.env.Counters.SourcedBytes > 0; sent != c.sent {
			t.Errorf("after %s, an old value was sent: %v", name, sent)
		}
	}
}

func TestACopyIsAskedForTheOldValuesThatTheReplicaMayLack(t *testing.T) {
	const written = start / 2
	for name, c := range map[string]struct {
		happen func(*Replica)
		wanted bool
	}{
		"nothing":                          {func(*Replica) {}, false},
		"a copy that was broken off":       {func(s *Replica) { s.watermark[1] = 0 }, true},
		"a first copy that was broken off": {func(s *Replica) { s.watermark[0] = 0 }, true},
		"an atomic write's mark": {func(s *Replica) {
			s.store.Put([]byte("fare"), mvcc.Mark{Version: stamp.Version{Time: written}}.Record())
		}, true},
	} {
		s, _ := activeReplica()
		s.env.Map.Regions[1] = &topology.Region{}
		s.purged, s.watermark = start, stamp.Vector{start, start}
		c.happen(s)
		s.copying.copyFor(topology.MakeID(1, 1), &wire.Append{Origin: 1, Epoch: firstEpoch, Gone: true, Runs: [3]wire.Run{{Prev: 9, Last: 9}}})
		if wanted := s.copying.request.Since <= written; s.copying.source == 0 || wanted != c.wanted {
			t.Errorf("after %s, node %d was asked for an old value: %v", name, s.copying.source, wanted)
		}
	}
}

func TestAReturningReplicaAsksForChangesUnlessItMustDropItsData(t *testing.T) {
	peer := topology.MakeID(0, 2)
	s, _ := activeReplica()
	s.deactivate()
	s.purged, s.stable, s.watermark[0] = start, start, start
	gone := &wire.Append{Epoch: firstEpoch, Gone: true, Runs: [3]wire.Run{{Prev: 9, Last: 9}}}
	if s.copying.copyFor(peer, gone); s.copying.request.Since != start-s.env.Tuning.Grace {
		t.Fatalf("it asks for the changes since %d", s.copying.request.Since)
	}
	last := &wire.State{Step: s.copying.request.Step, Life: 1, Purged: start + 1, Marks: wire.Marks{{Epoch: firstEpoch, Watermark: start + 1}}}
	if s.Receive(peer, last); s.watermark[0] != 0 {
		t.Errorf("it has dropped its data, and vouches for %d on the changes alone", s.watermark[0])
	}
	if s.copying.copyFor(peer, gone); s.copying.source != peer || s.copying.request.Since != 0 {
		t.Errorf("it then asks node %d for the changes since %d", s.copying.source, s.copying.request.Since)
	}
}
