package node

import "github.com/waypoint-cache/waypoint/internal/stamp"

// trips follows how long the region's replicas take to answer this node.
//
// A copy of a request helps only if one replica is slower than the others. When all are
// slow, copies go over links that were idle, and their packets make every one slower still.
type trips struct {
	// sum and count are of the answers since the last tick.
	sum, count stamp.Time
	// mean is over about tripTicks ticks, so that one stall of the node counts for little.
	mean stamp.Time
}

const (
	tripTicks = 16
	// A request is overdue only after unusualTrips times the mean, up to maxUsualTrip.
	unusualTrips = 3
	maxUsualTrip = 70 * ms
)

func (t *trips) note(trip stamp.Time) {
	t.sum += min(max(trip, 0), maxUsualTrip)
	t.count++
}

// tick takes a tick without answers for a quick one, so that an idle node forgets.
func (t *trips) tick() {
	t.mean += (t.sum/max(t.count, 1) - t.mean) / tripTicks
	t.sum, t.count = 0, 0
}

// usual returns the longest that a sound replica is expected to take.
func (t *trips) usual() stamp.Time { return min(unusualTrips*t.mean, maxUsualTrip) }
