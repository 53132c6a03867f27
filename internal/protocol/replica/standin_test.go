package replica

import (
	"testing"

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
