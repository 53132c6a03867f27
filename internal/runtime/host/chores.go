package host

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// A machine's round waits for its last node. So a node does its long jobs in a rest, and in one that is
// long because it has finished early. See journal/decisions/speed/chores-between-rounds.md.

// resting belongs to the goroutine that keeps the rounds.
type resting struct {
	// workingSet is fetched on waking, and rests counts those since it was gathered.
	workingSet prefetch.Set
	rests      int
}

// rest sleeps out a round. Any chores come halfway, when the machine's other nodes have mostly finished theirs.
func (h *Host) rest(span time.Duration) {
	h.resting.rests++
	if h.choresDue.Load() && span >= min(h.Round()/2, choreRest) {
		end := time.Now().Add(span)
		sysio.Nap(min(span/2, max(span-choreRest, 0)))
		h.doChores()
		span = time.Until(end)
	}
	if span > 0 {
		sysio.Nap(span)
	}
	h.resting.workingSet.Fetch()
}

func (h *Host) doChores() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stopped {
		return
	}
	h.node.DoChores()
	h.choresDue.Store(h.node.ChoresDue())
	if h.resting.rests >= workingSetRests {
		h.gatherWorkingSet()
	}
	h.check(h.journal.DrainEarly())
}

func (h *Host) gatherWorkingSet() {
	r := &h.resting
	r.workingSet = emptied(r.workingSet)
	h.node.WorkingSet(&r.workingSet, r.rests/busyPeerRests, func(id topology.NodeID) { h.mesh.AddToWorkingSet(&r.workingSet, id) })
	r.rests = 0
}
