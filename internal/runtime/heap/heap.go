// Package heap shapes the Go heap of a process that makes garbage steadily.
package heap

import (
	"runtime"

	"github.com/waypoint-cache/waypoint/internal/transport/sysio"
)

// maxHugeBytes bounds the time that Ballast takes.
const maxHugeBytes = 256 << 20

// Ballast spaces collections out by about size bytes of garbage, for as long as
// the caller keeps it alive. It is never touched, so it takes no memory.
//
// The garbage goes on huge pages where the system has them. It is cold by the
// time it is reused, and a virtual machine pays dearly for each page it looks up.
// Their first touch can take milliseconds, so readyBytes of them are touched now.
func Ballast(size, readyBytes int) []byte {
	ballast := make([]byte, size)
	// The allocator takes the lowest free addresses, so it will reuse these.
	room := make([]byte, min(2*size, maxHugeBytes))
	sysio.PreferHugePages(room)
	sysio.Populate(room[:min(readyBytes, len(room))])
	runtime.GC()
	return ballast
}
