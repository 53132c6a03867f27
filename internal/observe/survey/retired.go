package survey

import (
	"slices"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// unacceptedLosses names the region's shards that lack the last writes of a retired one.
func (d *diagnosis) unacceptedLosses(region *topology.Region) {
	for r, gone := range d.Map.Regions {
		var shards []int
		for _, report := range d.reports(region) {
			for _, held := range report.Replicas {
				if held.UnacceptedLosses&(1<<r) != 0 {
					shards = append(shards, int(held.Shard))
				}
			}
		}
		slices.Sort(shards)
		var names []string
		for _, shard := range slices.Compact(shards) {
			names = append(names, strconv.Itoa(shard))
		}
		if gone != nil && len(names) > 0 {
			d.add(true, `%s lacks the last writes of %[2]s in shards %[3]s, which wait: "waypoint region retire %[2]s --gone --accept-loss" drops their older values`,
				Printable(region.Name), Printable(gone.Name), some(names))
		}
	}
}
