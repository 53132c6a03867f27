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
		"a loss":       {func(s *Replica) { s.noteLoss(1, wire.Loss{At: start}) }, true},
	} {
		s, _ := activeReplica()
		s.store.Put([]byte("fare"), mvcc.Record{Version: stamp.Version{Time: start / 2}, Value: []byte("455")})
		c.happen(s)
		s.sendStep(topology.MakeID(0, 2), &wire.Copy{Origins: allOrigins, Bytes: 1 << 20, Since: start})
		if sent := s.env.Counters.SourcedBytes > 0; sent != c.sent {
			t.Errorf("after %s, an old value was sent: %v", name, sent)
		}
	}
}
