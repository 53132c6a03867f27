package daemon

import (
	"os"
	"runtime"
)

const (
	// MaxProcs is the most cores that a node uses unless GOMAXPROCS says more.
	// One lock serialises the protocol, so further cores mostly wake each other.
	MaxProcs = 4
	// minHeapBytes spaces out collections, which the small heap would otherwise
	// bring after every few megabytes of garbage.
	minHeapBytes = 32 << 20
)

// ballast counts as live heap. It is never touched, so it takes no memory.
var ballast []byte //nolint:unused // the collector is its reader

// TuneRuntime sets up the Go runtime for a process that is one node.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > MaxProcs {
		runtime.GOMAXPROCS(MaxProcs)
	}
	ballast = make([]byte, minHeapBytes)
}
