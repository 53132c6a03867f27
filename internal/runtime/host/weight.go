package host

import (
	"math"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/threads"
)

// Ten nodes claim ten times as much of a starved machine as the service beside them. Yet their peers
// can stand in for them, and nothing can for the service. So nodes that can be spared claim only as much
// as three processes would, together. See journal/decisions/speed/a-starved-machines-service-goes-first.md.
const (
	sparedClaim = 3
	// A step of niceness divides a claim by nicenessStep.
	nicenessStep = 1.25
	weighEvery   = 100 * stamp.Millisecond
)

// weight is guarded by the Host's lock.
type weight struct {
	niceness int
	// known is false until niceness has been set, since a restart that keeps the process keeps that too.
	known  bool
	nextAt stamp.Time
}

// nicenessOf returns that of a node which can be spared, among so many.
func nicenessOf(nodes int) int {
	return min(max(int(math.Log(float64(nodes)/sparedClaim)/math.Log(nicenessStep)), 0), 19)
}

// weigh needs the lock.
func (h *Host) weigh() {
	w := &h.weight
	if h.mono < w.nextAt {
		return
	}
	w.nextAt = h.mono + weighEvery
	want := nicenessOf(h.mesh.Nodes())
	if want == 0 && !w.known {
		return
	}
	if !h.node.CanBeSpared() {
		want = 0
	}
	if (want != w.niceness || !w.known) && threads.SetNiceness(want) {
		w.niceness, w.known = want, true
	}
}
