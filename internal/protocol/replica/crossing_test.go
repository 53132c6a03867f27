package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Others wait for the home's stable time. If theirs were held too, two regions could wait for each other for ever.
func TestOnlyTheHomesCrossingsHoldItsStableTimeBack(t *testing.T) {
	s, _ := activeReplica()
	result, del := remoteEntry(start-ms, 0, 3), remoteEntry(start-2*ms, mvcc.Dead, 0)
	result.Version.Time, result.Type, del.Expires = start-9*ms, table.DecidedString, del.From
	mvcc.SetDates(&result.Record, mvcc.Dates{Made: stamp.Version{Time: result.From}, Created: stamp.Version{Time: result.From}})
	s.intake.admit(result)
	s.intake.admit(del)
	for _, home := range []stamp.Region{0, 1, 0} {
		s.env.Scopes = &topology.Scopes{Homes: topology.Homes{List: []topology.Home{{Set: topology.Everywhere, Prefix: string(del.Key), Region: home}}}}
		s.crossings.Tend(s.store, 1, s.decisions.tendCrossing)
		if held := s.decisions.holdPurge(start) < start; held != (home == s.home) || !s.crossings.Any() {
			t.Errorf("with the home in region %d: held is %t, and there are %d crossings", home, held, s.crossings.Len())
		}
	}
}
