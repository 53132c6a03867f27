package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A peer may get the stand-in first, and would take it for a delete that came after a hold.
func TestAStandInKeepsTheTimeOfItsDelete(t *testing.T) {
	s, _ := activeReplica()
	del := remoteEntry(start-50*ms, mvcc.Dead, 0)
	del.Expires = del.From
	if got := s.reads.standIn(del).Expires; got != del.Expires || s.env.Now <= got {
		t.Errorf("a delete from %d has a stand-in from %d, at %d", del.Expires, got, s.env.Now)
	}
}

// The reader's token takes the stand-in's stamp, which two replicas could lose with their power.
func TestAReadWaitsUntilItsStandInIsSecure(t *testing.T) {
	s, _ := activeReplica()
	late := &mvcc.Entry{From: start - 5*ms, Safe: start, Seq: 1, Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: start - 5*ms}}}
	s.intake.take(1, 0, new(wire.RunOf(0, 1, late)), 0)
	s.watermark[1] = late.From
	req := &wire.Request{Verb: wire.Read, Keys: [][]byte{late.Key}, Cut: stamp.Vector{1: late.From}}
	if s.reads.answer(s.env.Self, req, 0) || s.own().last != 1 {
		t.Fatalf("the read did not wait for a stand-in: the own log ends at %d", s.own().last)
	}
	s.group.commit(1, 0)
	if !s.reads.answer(s.env.Self, req, 0) || len(s.exposure.replies) != 1 {
		t.Fatalf("with the stand-in on two replicas and no disk, %d replies are held", len(s.exposure.replies))
	}
	if syncNow(s); len(s.exposure.replies) != 0 {
		t.Error("the reply is still held after a sync")
	}
}
