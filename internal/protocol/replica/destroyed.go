package replica

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// A group that is refounded after a restore keeps its older values if no surviving write
// depends on a destroyed one. That must stay so. The times of the destroyed history are
// therefore spread by pings, and no shard takes a write from a session that has one.

// destroyed is what a node knows of those times.
type destroyed struct {
	wire.Destroyed
	// regions has a bit for each region that has any.
	regions uint8
}

// ReplayDestroyed merges more, and reports whether any of it was new.
func (e *Env) ReplayDestroyed(more *wire.Destroyed) (changed bool) {
	own := &e.Restarts.destroyed
	for r, times := range more.Times {
		if all := own.Times[r].Union(times...); !slices.Equal(all, own.Times[r]) {
			own.Times[r], own.regions, changed = all, own.regions|1<<r, true
		}
	}
	return changed
}

// HearDestroyed merges what another node knows.
func (e *Env) HearDestroyed(theirs *wire.Destroyed) {
	if e.ReplayDestroyed(theirs) {
		e.Restarts.Changes++
		e.Journal.Put(0, e.Destroyed())
		e.Syncs.want(e.Syncs.next())
		e.Promised = true
	}
}

// Destroyed returns all that the node knows.
func (e *Env) Destroyed() *wire.Destroyed { return &e.Restarts.destroyed.Destroyed }

// announceDestroyed spreads the times for which the group answers LOST.
func (s *Replica) announceDestroyed(loss *wire.Loss) {
	var m wire.Destroyed
	m.Times[s.home] = stamp.Intervals{{From: loss.Recovered, To: cmp.Or(loss.Until, loss.At)}}
	s.env.HearDestroyed(&m)
}

// mayPrecede reports whether a destroyed write may be in a writer's past. A session
// that began after the loss cannot have seen one.
func (d *destroyed) mayPrecede(write *wire.Request) bool {
	for r := range regionsIn(d.regions) {
		for i, in := range d.Times[r] {
			window := d.Times[r][i : i+1]
			if write.Era < in.To && (window.Has(write.Cut[r]) || window.Has(write.Before[r])) {
				return true
			}
		}
	}
	return false
}
