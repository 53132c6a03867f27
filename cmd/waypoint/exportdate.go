package main

import (
	"cmp"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// exportDate returns a time, no later than now, up to which region r shows every region's writes.
// An import must remember the deletes since then. It is zero if no node that serves can tell.
func exportDate(m *topology.Map, r stamp.Region, reports map[topology.NodeID]*survey.Report, now time.Time) time.Time {
	var cuts []stamp.Vector
	for _, n := range m.Regions[r].Nodes {
		if report := reports[n.ID]; report.ServesAny() {
			cuts = append(cuts, *cmp.Or(report.Floor, &report.Cut))
		}
	}
	date := stamp.Time(now.UnixMicro())
	for from := range stamp.Region(stamp.MaxRegions) {
		if from == r || !m.Live(from) {
			continue
		}
		for _, cut := range cuts {
			date = min(date, cut[from])
		}
		if date == 0 || cuts == nil {
			return time.Time{}
		}
	}
	return time.UnixMicro(int64(date))
}
