package survey

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// The alert rules in deploy/prometheus have the same two thresholds.
const (
	// Window is how far back Recent looks.
	Window = 10 * time.Second
	// stallingShare of the time is more than a machine that is merely shared takes away.
	stallingShare = 0.1
	// SlowTrip is ten times a round trip between zones.
	SlowTrip = Lag(20 * time.Millisecond)
)

// Recent is what a node has measured over the last Window.
type Recent struct {
	// StalledShare is the part of that time that it stood still.
	StalledShare float64 `json:"stalled_share"`
	// PingTrips has the mean round trip to each neighbour in its region.
	PingTrips map[topology.NodeID]Lag `json:"ping_trips_ns"`
}

// Stalling reports whether the node stands still enough to be a problem.
func (r Recent) Stalling() bool { return r.StalledShare > stallingShare }

// StalledPercent is StalledShare for display.
func (r Recent) StalledPercent() int { return int(math.Round(100 * r.StalledShare)) }

// stallingNodes goes by each node's own word.
func (d *diagnosis) stallingNodes(region *topology.Region) {
	percent := map[topology.NodeID]int{}
	for id, report := range d.reports(region) {
		if report.Recent.Stalling() {
			percent[id] = report.Recent.StalledPercent()
		}
	}
	if len(percent) > 0 {
		d.add(false, "stood still in the last %v, as under a CPU limit: %s", Window, worstFirst(d.Survey, percent, "%s (%d%% of the time)"))
	}
}

// starvedNodes tells of those that the region's leader has listed.
func (d *diagnosis) starvedNodes(region *topology.Region) {
	var names []string
	for _, id := range region.Starved {
		names = append(names, d.name(id))
	}
	if len(names) > 0 {
		d.add(false, "starved of CPU, so other nodes take their replicas if they can: %s; mend the machine and restart them", some(names))
	}
}

// slowToAnswer goes by its peers' word, and so also finds a node whose network is slow.
// Such a node finds all others slow, so the best trip to each node is what counts.
func (d *diagnosis) slowToAnswer(region *topology.Region) {
	best := map[topology.NodeID]Lag{}
	for _, report := range d.reports(region) {
		for id, trip := range report.Recent.PingTrips {
			best[id] = min(trip, cmp.Or(best[id], trip))
		}
	}
	slow := map[topology.NodeID]Lag{}
	for id, report := range d.reports(region) {
		if best[id] > SlowTrip && !report.Recent.Stalling() {
			slow[id] = best[id]
		}
	}
	if len(slow) > 0 {
		d.add(false, "slow to answer its peers: %s", worstFirst(d.Survey, slow, "%s (%v)"))
	}
}

// worstFirst lists the nodes with the highest figures. The format takes a name and a figure.
func worstFirst[F cmp.Ordered](s *Survey, figures map[topology.NodeID]F, format string) string {
	ids := slices.SortedFunc(maps.Keys(figures), func(a, b topology.NodeID) int {
		return cmp.Or(cmp.Compare(figures[b], figures[a]), cmp.Compare(a, b))
	})
	var items []string
	for _, id := range ids {
		items = append(items, fmt.Sprintf(format, s.name(id), figures[id]))
	}
	return some(items)
}
