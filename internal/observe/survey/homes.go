package survey

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// halts says which keys take no decisions, and what ends that.
func (s *Survey) halts() []string {
	halts := []string{}
	for _, halt := range s.Map.Halts() {
		halts = append(halts, Printable(halt))
	}
	for _, region := range s.regions() {
		var shards []keyspace.Shard
		for _, report := range s.reports(region) {
			shards = append(shards, report.Scopes.Halted...)
		}
		if slices.Sort(shards); len(shards) > 0 {
			halts = append(halts, fmt.Sprintf(`a loss has halted decisions in %d of the shards in %s; once the longest hold has ended, run "waypoint home resume"`,
				len(slices.Compact(shards)), Printable(region.Name)))
		}
	}
	return halts
}
