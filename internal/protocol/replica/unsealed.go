package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// unseal has the replica forget that it depended on some retired regions at all.
func (s *replaying) unseal(regions topology.RegionSet) {
	for r := range topology.RegionsIn(uint8(regions)) {
		s.store.Horizon[r], s.intake.later.horizon[r] = 0, 0
		s.gap.Drop(r)
		s.gap.EndBy(r, 0)
		s.store.StopWaitingFor(r)
		for q := range stamp.Region(stamp.MaxRegions) {
			for j := range s.origins[q].logs {
				s.origins[q].logs[j].dropDependencies(r)
			}
		}
	}
}

func (l *log) dropDependencies(r stamp.Region) {
	for i, logged := range l.entries {
		e := logged.Entry()
		e.Deps[r] = 0
		l.entries[i] = mvcc.AppendRaw(nil, e)
		l.bytes += loggedBytes(l.entries[i]) - loggedBytes(logged)
	}
}
