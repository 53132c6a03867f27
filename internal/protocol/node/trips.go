package node

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// trips follows how long the region's replicas take to answer this node, less the time
// that they keep a request on purpose. So it measures the network and the queues.
type trips struct {
	// sum and count are of the answers since the last tick.
	sum, count stamp.Time
	// mean is over about tripTicks ticks, so that one stall of the node counts for little.
	mean stamp.Time
}

func (t *trips) note(trip stamp.Time) {
	t.sum += min(trip, maxTrip)
	t.count++
}

// tick takes a tick without answers for a quick one, so that an idle node forgets.
func (t *trips) tick() {
	t.mean += (t.sum/max(t.count, 1) - t.mean) / tripTicks
	t.sum, t.count = 0, 0
}

// usual returns the longest that a sound replica is expected to take.
func (t *trips) usual() stamp.Time { return unusualTrips * t.mean }

// noteTrip takes how long a node took over a request. A write also waits for that
// node's peers, so only reads count against it.
func (n *forwarding) noteTrip(from *peer, trip stamp.Time, write bool) {
	trip = max(trip, 0)
	n.trips.note(trip)
	if write {
		return
	}
	from.lastTrip = trip
	from.trip += (min(trip, 2*n.patience(from)) - from.trip) / 16
	if from.trip > n.trips.mean+n.trips.mean/slowShare+calmTrip {
		from.shunnedUntil = n.env.Mono + slowFor
	}
}

// queueing returns about how long work waits at each stage, here and at the replicas.
// It is zero on a node with processors to spare.
func (n *forwarding) queueing() stamp.Time {
	if n.flushGap == 0 && !n.strained() {
		return 0
	}
	return max(n.trips.mean, n.strain, n.flushGap)
}
