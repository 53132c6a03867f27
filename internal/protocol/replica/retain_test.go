package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestALeaseForAStandbyOnlyDelaysThePurge(t *testing.T) {
	s, _ := activeReplica()
	lease := remoteEntry(start, 0, 0)
	lease.Own(StandbyLeaseKey, nil)
	s.admit(lease)
	if got := s.purgeable(start); got != start-mvcc.StandbyLag {
		t.Errorf("under the lease, the purge may go to %d", got)
	}
	if later := start + s.env.Tuning.Grace + 1; s.purgeable(later) != later {
		t.Errorf("after the lease, the purge may go to %d", s.purgeable(later))
	}
}
