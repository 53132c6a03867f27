package bench

import "github.com/waypoint-cache/waypoint/internal/runtime/heap"

// A collection stalls the generator for some milliseconds, which would count as
// the cache's latency. Room for several seconds of garbage makes that rare.
const (
	secondsOfGarbage = 4
	// An operation leaves its value behind, and about this much besides.
	garbagePerOpBytes = 100
	maxBallastBytes   = 2<<30 - 1
)

// ballast spaces collections out for as long as the caller keeps it alive. It is
// never touched, but as much garbage piles up beside it.
func ballast(rate float64, valueBytes int) []byte {
	size := int(min(rate*float64(valueBytes+garbagePerOpBytes)*secondsOfGarbage, maxBallastBytes))
	room := heap.Ballast(size, size)
	heap.GatherPages(room)
	return room
}
