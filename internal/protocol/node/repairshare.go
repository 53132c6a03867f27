package node

import (
	"cmp"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The node's share for repair follows the processors that it can count on. It sends
// no more than that, and divides as much again among those that may send to it.
// See journal/a-share-for-repair.md.
const (
	// defaultCores is assumed until the caller has told.
	defaultCores = 4
	// A machine that keeps rounds gives repair busyShare of an idle one's rate. Its load
	// lowers that, but leastShare of it is always left.
	busyShare, leastShare = 0.25, 0.25
	// A backlog's first second is over before rounds have lengthened. So the share also goes
	// by the calls in hand, and is halved by halvingOps a second on each core.
	halvingOps = 12_000
	// A backlog gives way to rounds longer than backlogRound. A copy takes minutes, and gives
	// way sooner and more steeply.
	backlogRound, copyRound = 4 * ms, 3 * ms
	// lagging is well over the age of a stream that keeps up.
	lagging = 500 * ms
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
			if others++; n.lags(r) {
				behind++
			}
		}
	}
	return share / max(cmp.Or(behind, others), 1)
}

func (n *core) lags(r stamp.Region) bool {
	return slices.ContainsFunc(n.replicas, func(s *replica.Replica) bool { return s.Current() && s.Lag(r) > lagging })
}
