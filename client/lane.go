package client

import (
	"sync/atomic"
	"time"
)

// lane names one of the connections to a server.
type lane uint8

const (
	// mainLane takes reads and writes together, for the largest batches. A
	// command that waits is overtaken, and holds nobody up.
	mainLane lane = iota
	bulkLane      // large values, which would hold others up; dialled when needed
	lanes
)

// bulkBytes is the size from which a value travels on bulkLane.
const bulkBytes = 32 << 10

const (
	// tripSamples is how many round trips the mean is over.
	tripSamples = 8
	// A round trip counts as maxRise times what is usual at most. So one stall counts for
	// little, and a server that often stalls soon raises no more false alarms.
	maxRise = 3
	// stallFade takes one part in so many off at each sweep, which halves it in 3 s.
	stallFade = 87
	// Past stalls excuse a wait of maxStall and stallTrips round trips at most, so that
	// silence on a quick connection is always noticed within 100 ms.
	maxStall   = 20 * time.Millisecond
	stallTrips = 3
)

// laneState is a lane's connection, and what it and those before it have shown to be usual.
type laneState struct {
	conn  atomic.Pointer[conn]
	trip  atomicDuration // the mean round trip; zero until one is known
	stall atomicDuration // the slowest PING of late
}

// usual returns the longest wait for an answer that is no surprise.
func (l *laneState) usual() time.Duration {
	trip := l.trip.Load()
	return max(trip+trip/2, min(l.stall.Load(), maxStall+stallTrips*trip))
}

// took takes a round trip into the mean, and returns what it counted as.
func (l *laneState) took(trip time.Duration) time.Duration {
	mean := l.trip.Load()
	if mean == 0 {
		mean = min(trip, unreachableAfter)
	}
	trip = min(trip, maxRise*max(l.usual(), mean, minQuiet))
	l.trip.Store(max(mean+(trip-mean)/tripSamples, 1))
	return trip
}

// pinged takes the round trip of a PING.
func (l *laneState) pinged(trip time.Duration) { l.stall.Store(max(l.stall.Load(), l.took(trip))) }

func (l *laneState) fade() {
	stall := l.stall.Load()
	l.stall.Store(stall - stall/stallFade)
}
