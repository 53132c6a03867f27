package node

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// ChoresDue reports whether DoChores should be called in the rest after this round.
func (n *core) ChoresDue() bool { return n.env.Mono >= n.choresAt && n.clock.Agreed() }

// DoChores takes about a millisecond at most, and spares the next ticks most of their work.
func (n *memory) DoChores() {
	budget := choreEntries
	for _, s := range n.replicas {
		settled, done := s.DoChores(max(budget, settleStep), n.env.Mono+choresLast)
		if budget -= settled; !done {
			return
		}
	}
	if !n.evicts && n.reclaim() {
		n.busyAt = n.env.Mono
		return
	}
	n.reclaimedAt = n.env.Mono
	// The nodes of a machine share their rounds, and should not all choose the same one.
	n.choresAt = n.env.Mono + choresEvery*3/4 + stamp.Time(n.env.Rand.Int64N(int64(choresEvery/2)))
}

// reclaimInTick is reclaim, unless chores keep up with that and no write or eviction waits for it.
func (n *memory) reclaimInTick() (more bool) {
	leftToChores := n.reclaimedAt != 0 && n.env.Mono-n.reclaimedAt < choresLast && !n.evicts && n.used < n.limit/2
	return !leftToChores && n.reclaim()
}
