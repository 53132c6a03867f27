package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestAnExportReadsAtNoViewWhoseValuesMayHaveBeenFreed(t *testing.T) {
	const view = start - 100*ms
	for freed, want := range map[stamp.Time]wire.Outcome{view: wire.OK, view + 1: wire.Raise} {
		s, _ := activeReplica()
		s.watermark, s.store.Limits.Expired = stamp.Vector{start}, freed
		req := &wire.Request{Verb: wire.Snapshot, Keys: [][]byte{[]byte("fare")}, Cut: stamp.Vector{view}, Now: view - 10*ms}
		if got := s.reads.look(req).Outcome; got != want {
			t.Errorf("with values freed until %d after the view, the outcome is %v, want %v", freed-view, got, want)
		}
	}
}

func TestAFullNodeGivesUpAFreezeThatKeepsADeletedValue(t *testing.T) {
	s, _ := activeReplica()
	s.env.UnsettledBytes = 1 << 30
	s.upkeep.freeze(&stamp.Vector{start})
	s.intake.admit(remoteEntry(start, mvcc.Dead, 0))
	for _, full := range []bool{false, true} {
		s.env.Full = full
		if s.upkeep.nextHorizon(); s.frozen == full {
			t.Errorf("on a node whose fullness is %t, frozen is %t", full, s.frozen)
		}
	}
}
