package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A plain read does not wait for other regions' writes. Just after a pause, a replica lacks some that its region has shown.

const lagPatience, lagPoll = 2 * time.Second, 20 * time.Millisecond

type nodeReports = map[topology.NodeID]*survey.Report

// caughtUp returns region r's reports once each holder that answers shows all that any showed at first.
// If one still lags after lagPatience, the export's date tells so.
func caughtUp(ctx context.Context, m *topology.Map, r stamp.Region, collect func() nodeReports) nodeReports {
	reports := collect()
	var shown stamp.Vector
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
	lowerFloors(m, reports, serves)
	for giveUp := time.Now().Add(lagPatience); anyLags(reports, &shown) && time.Now().Before(giveUp) && ctxtime.Sleep(ctx, lagPoll); {
		reports = lowerFloors(m, collect(), serves)
	}
	return reports
}

func serves(held *replica.Status) bool { return held.Serving }

func maySoonServe(held *replica.Status) bool { return held.State == replica.Active }

// lowerFloors limits each node's floor to what the replicas that count have received.
func lowerFloors(m *topology.Map, reports nodeReports, counts func(*replica.Status) bool) nodeReports {
	for _, report := range reports {
		if report == nil {
			continue
		}
		floor := *cmp.Or(report.Floor, &report.Cut)
		for _, held := range report.Replicas {
			for from := range stamp.Region(stamp.MaxRegions) {
				if counts(&held) && m.SetOf(held.Shard).Has(from) {
					floor[from] = min(floor[from], held.Watermark[from])
				}
			}
		}
		report.Floor = &floor
	}
	return reports
}

func anyLags(reports nodeReports, shown *stamp.Vector) bool {
	for _, report := range reports {
		if report != nil && len(report.Replicas) > 0 && !report.Floor.Covers(shown) {
			return true
		}
	}
	return false
}

var errLags = errors.New("the node does not say at its HTTP address that it shows the writes from before the export began")

// showsDate fails unless a node reports that it shows every region's writes up to an export's date.
func showsDate(ctx context.Context, asker survey.Asker, m *topology.Map, id topology.NodeID, date time.Time) error {
	n, known := m.Node(id)
	if !known {
		return nil // it has joined since
	}
	var alone topology.Map
	alone.Regions[id.Region()] = &topology.Region{Nodes: []topology.Node{n}}
	if exportDate(m, id.Region(), lowerFloors(m, asker.ReportsIn(ctx, &alone, id.Region()), maySoonServe), date).Before(date) {
		return errLags
	}
	return nil
}
