package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The release let a sealed region's horizon run far past its last watermark, and
// entries took that on. None of them may be dropped, or give its reader LOST.
func TestAReleasedSealKeepsAllThatItShowed(t *testing.T) {
	const gone, last = 1, start / 2
	live, _ := activeReplica()
	s := New(live.env, 0)
	fare := &mvcc.Entry{From: start, Safe: start, Deps: stamp.Vector{gone: start - ms}, Record: mvcc.Record{Version: stamp.Version{Time: start}}}
	fare.Own([]byte("fare"), []byte("455"))
	marks := wire.Marks{gone: {Epoch: firstEpoch, Watermark: last}}
	for _, m := range []wire.Message{
		&wire.Meta{Marks: marks, Horizon: stamp.Vector{start - ms, start - ms}},
		&wire.State{Entries: []*mvcc.Entry{fare}},
		&wire.Unsealed{Regions: 1 << gone},
		&wire.Meta{Marks: marks, Horizon: stamp.Vector{start - ms}},
	} {
		if err := s.replaying.Replay(m); err != nil {
			t.Fatal(err)
		}
	}
	if shown := s.retirement.holding(gone).Shown; shown > last {
		t.Errorf("it would put the final time at %d, and the region's writes end at %d", shown, last)
	}
	s.env.Seal(&wire.Seals{Sealed: 1 << gone, Final: stamp.Vector{gone: last}})
	s.store.Horizon = stamp.Vector{start, last}
	s.store.Settle(1)
	if keys, unsettled, _ := s.store.Sizes(); keys != 1 || unsettled != 0 {
		t.Errorf("%d keys have settled, and %d entries wait", keys, unsettled)
	}
}
