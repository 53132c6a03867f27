package faults

import (
	"flag"
	"testing"
	"time"
)

// The limits that Waypoint promises. When a test misses one, fix the system.
const (
	readLimit     = 100 * time.Millisecond
	convergeLimit = time.Second
	// visibleLimit is how soon a new session in a connected region sees a write.
	visibleLimit = time.Second
	// cutGrace is the start of a cut, in which bookings that move may be refused.
	cutGrace = time.Second
	// ttlLimit is how far a wrong clock may move an expiry.
	ttlLimit = 250 * time.Millisecond
	// tokenLimit is 128 bytes, as text.
	tokenLimit = 171
	// quickLimit is how soon bad input is refused.
	quickLimit = time.Second
	// freeLimit is how soon deleted and expired values give their memory back.
	freeLimit = 15 * time.Second
)

// residentLimit is the most that a node's process may occupy.
func residentLimit(memoryLimit int64) int64 { return memoryLimit*5/4 + 100<<20 }

// The suite's own allowances.
const (
	// stallLimit is how late the canary must wake for the machine to count as stalled.
	stallLimit = 20 * time.Millisecond
	// maxExcusedPercent is how much of a check those stalls may excuse.
	maxExcusedPercent = 1
	// patience bounds waits for which no time is promised.
	patience = time.Minute
)

var long = flag.Bool("long", false, "also run the rows that take minutes, or dozens of nodes")

func needLong(t *testing.T) {
	t.Helper()
	if !*long {
		t.Skip("runs with -long")
	}
}
