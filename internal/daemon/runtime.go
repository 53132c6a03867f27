package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/runtime/heap"
	"github.com/waypoint-cache/waypoint/internal/shared/threads"
)

const (
	// MaxProcs is the most cores that a node uses unless GOMAXPROCS says more.
	// Local reads run at once, but one lock serialises the rest, so further cores mostly wait.
	MaxProcs = 8
	// minHeapBytes spaces out collections, which the small heap would otherwise
	// bring after every few megabytes of garbage.
	minHeapBytes = 32 << 20
	// The collector keeps the heap within heapPercent of the memory limit, plus heapBytes.
	// That is what the bound on resident memory leaves beside a full store, which is
	// outside the heap, and the program's own code.
	heapPercent, heapBytes = 40, 56 << 20
	// Under this limit, the memory that huge pages add matters more than their speed.
	gatherFromBytes = 256 << 20
	// From this limit on, a node is ready for the crowd of clients that a restart may bring.
	eagerFromBytes = 1 << 30
)

// ballast counts as live heap. It is never touched, so it takes no memory.
var ballast []byte

// TuneRuntime sets up the Go runtime for a process that is one node. Some of that
// goes on in the background, until finish returns.
func TuneRuntime(cfg Config) (finish func()) {
	var touched sync.WaitGroup
	most := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		most = min(most, MaxProcs)
	}
	threads.Govern(most)
	limit := int64(cfg.MemoryLimit)
	if limit >= eagerFromBytes {
		ballast = heap.EagerBallast(minHeapBytes, &touched)
	} else {
		ballast = heap.Ballast(int(min(minHeapBytes, limit/4)), 0)
	}
	if limit >= gatherFromBytes {
		heap.GatherPages(ballast)
	}
	LimitHeap(cfg.MemoryLimit)
	return touched.Wait
}

// LimitHeap is the part of TuneRuntime that follows a change of the memory limit.
func LimitHeap(limit Size) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(len(ballast)) + heapBytes + int64(limit)/100*heapPercent)
	}
}
