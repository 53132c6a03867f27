package node

import (
	"cmp"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// repairShare is in bytes a second.
type repairShare struct {
	// cores is the node's part of the machine's processors.
	cores float64
	// copyShare stands in for the Scheduler's share, towards the sources of copies.
	copyShare int64
}

// SetCores says how many of the machine's processors are the node's part.
func (n *core) SetCores(cores float64) { n.cores = cores }

func (n *spacing) shareRepair() {
	full, backlogs, copies := float64(n.env.Tuning.RepairRate)*n.cores, 1.0, 1.0
	if gap := float64(n.flushGap); gap > 0 {
		full *= busyShare
		backlogs = min(float64(backlogRound)/gap, 1/(1+float64(n.pacing.ops.rate)/n.cores/halvingOps))
		copies = min(math.Pow(float64(copyRound)/gap, 2), 1)
	}
	n.env.Repair.Share.Rate, n.copyShare = int64(full*max(backlogs, leastShare)), int64(full*max(copies, leastShare))
}

// grant returns the bytes a second of repair that another node may send to this one.
//
// Regions that the node is behind split its share. If there is none, all do: the next
// to need it may be any of them, and would hear of a lower grant too late.
func (n *core) grant(to topology.NodeID) int64 {
	share := n.env.Repair.Share.Rate
	if slices.ContainsFunc(n.replicas, func(s *replica.Replica) bool { return s.Source() == to }) {
		share = n.copyShare
	}
	if to.Region() == n.home {
		return share / (topology.Replicas - 1)
	}
	var others, behind int64
	for r := range stamp.Region(stamp.MaxRegions) {
		if r != n.home && n.env.Map.Live(r) {
			others++
			if n.lags(r) {
				behind++
			}
		}
	}
	return share / max(cmp.Or(behind, others), 1)
}

func (n *core) lags(r stamp.Region) bool {
	return slices.ContainsFunc(n.replicas, func(s *replica.Replica) bool { return s.Current() && s.Lag(r) > lagging })
}
