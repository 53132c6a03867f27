package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

func TestALeasePutsOffThePurgeUntilItLapses(t *testing.T) {
	s, _ := activeReplica()
	lease := remoteEntry(start, 0, 0)
	lease.Own(keyspace.RetainKey, nil)
	s.intake.admit(lease)
	if got := s.versions.purgeable(start); got != 0 {
		t.Errorf("under the lease, the purge may go to %d", got)
	}
	if later := start + s.env.Tuning.Grace + 1; s.versions.purgeable(later) != later {
		t.Errorf("after the lease, the purge may go to %d", s.versions.purgeable(later))
	}
}
