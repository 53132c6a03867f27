package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestARestoredValueLosesToAnyWriteAndKeepsNothingOfItsFill(t *testing.T) {
	for _, line := range []stamp.Time{0, longAgo - 1} {
		fill := NewFill(Miss{Version: stamp.Version{Time: line}, Through: longAgo, OldRow: true}, longAgo, []byte("399"), 0, 0)
		restored := stamped(0, longAgo+9, Restored(&fill))
		if r := &restored.Record; KindOf(r) != Write || len(r.History) > 0 || Blank(r.Version) || FollowsDecision(r) {
			t.Errorf("the value is %+v", r)
		}
		for seed := range uint64(4) {
			unseen := stamped(1, longAgo, Record{Version: stamp.Version{Time: longAgo}, Value: []byte("455")})
			s, _ := inAnyOrder(rand.New(rand.NewPCG(seed, 0)), slab.NewOnHeap(), []*Entry{new(*restored), unseen})
			if shown, _ := s.Find(keyspace.Hash(fare), fare, &Everything); string(shown.Value) != "455" {
				t.Errorf("in order %d, the key has %+v", seed, shown)
			}
		}
	}
}
