package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestNoKeyIsUnusedAfterItsEvictionOrALoss(t *testing.T) {
	s, _ := activeReplica()
	s.intake.admit(remoteEntry(start-stamp.Second/2, 0, 3))
	evictAll(t, s)
	loss := wire.Loss{At: start - 100*ms, Hides: start - 100*ms}
	s.watermark = stamp.Vector{start + ms, start + ms}
	missOf := func(key string) *mvcc.Miss {
		return s.reads.look(&wire.Request{Verb: wire.Read, Keys: [][]byte{[]byte(key)}, Era: loss.At, Read: wire.ReadArgs{Load: &wire.LoadOptions{Unused: true}}}).Miss
	}
	if miss := missOf("fare"); miss != nil {
		t.Errorf("an evicted key gets the miss %+v", miss)
	}
	if miss := missOf("other"); miss == nil || miss.Forgetful {
		t.Errorf("an unused key gets the miss %+v", miss)
	}
	if s.gate.NoteLoss(1, loss); !missOf("other").Forgetful {
		t.Error("a key counts as unused after a loss")
	}
}

func TestAJournalOfAnEarlierReleaseCountsAsForgetful(t *testing.T) {
	for _, current := range []bool{true, false} {
		s, _ := activeReplica()
		meta := s.journal.nextMeta()
		meta.Remembers = meta.Remembers && current
		if s.replaying.replayMeta(meta); s.forgetful() == current {
			t.Errorf("after a Meta that remembers: %v, the replica is forgetful: %v", current, s.forgetful())
		}
	}
}
