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
	mainLane  lane = iota
	bulkLane       // large values, which would hold others up; dialled when needed
	spareLane      // and those after it share the main lane's calls; see spread.go
	lanes     = spareLane + 3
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
