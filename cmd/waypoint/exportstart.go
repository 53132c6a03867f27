package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// What an export works out before it reads a key.

// nodeReports has the reports of the nodes that answered.
type nodeReports = map[topology.NodeID]*survey.Report

// shownIn returns how far any node of region r shows each other region's writes.
func shownIn(m *topology.Map, r stamp.Region, reports nodeReports) (shown stamp.Vector) {
	for _, report := range reports {
		if report.ServesAny() {
			shown.Merge(cmp.Or(report.Floor, &report.Cut))
		}
	}
	for from := range stamp.Region(stamp.MaxRegions) {
		if from == r || !m.Live(from) {
			shown[from] = 0
		}
	}
	return shown
}

// exportDate returns a time up to which an export of region r has every region's writes,
// given when it began and what its reads reflect.
func exportDate(m *topology.Map, r stamp.Region, past stamp.Vector, began time.Time) time.Time {
	date := stamp.Time(began.UnixMicro())
	for from := range stamp.Region(stamp.MaxRegions) {
		if from != r && m.Live(from) {
			date = min(date, past[from])
		}
	}
	return time.UnixMicro(int64(date))
}

// mayHaveEvicted reports whether replicas may differ in the values that they have kept. Every cluster
// that 6069996 or an earlier release founded says so, since those kept no track of it.
func mayHaveEvicted(reports nodeReports) bool {
	for _, report := range reports {
		if report != nil && report.Holes {
			return true
		}
	}
	return false
}

// mayEvict reports whether some node of region r evicts, or some group has no replica that says otherwise.
func mayEvict(m *topology.Map, r stamp.Region, reports nodeReports) bool {
	for _, report := range reports {
		if report != nil && report.Evicts {
			return true
		}
	}
	for shard := range m.Shards {
		group := m.Group(r, keyspace.Shard(shard))
		if !slices.ContainsFunc(group[:], func(place topology.Replica) bool { return reports[place.Holder.Node].ServesAny() }) {
			return true
		}
	}
	return false
}
