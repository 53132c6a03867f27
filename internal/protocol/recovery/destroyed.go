package recovery

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A group that is refounded after a restore keeps its older values if no surviving write
// depends on a destroyed one. That must stay so. The times of the destroyed history are
// therefore spread by pings, and no shard takes a write from a session that has one.
//
// A node may have taken such a write before it heard. So each restart's record keeps
// covering what later writes depend on from before it, and every replica of the shard
// hides its older values after all when that reaches into those times.

// destroyed is what a node knows of those times.
type destroyed struct {
	wire.Destroyed
	// regions has a bit for each region that has any.
	regions uint8
}

// ReplayDestroyed merges more, and reports whether any of it was new.
func (l *Ledger) ReplayDestroyed(more *wire.Destroyed) (changed bool) {
	own := &l.Restarts.Destroyed
	for r, times := range more.Times {
		if all := own.Times[r].Union(times...); !slices.Equal(all, own.Times[r]) {
			own.Times[r], own.regions, changed = all, own.regions|1<<r, true
		}
	}
	return changed
}

// HearDestroyed merges what another node knows.
func (l *Ledger) HearDestroyed(theirs *wire.Destroyed) {
	if l.ReplayDestroyed(theirs) {
		l.Restarts.Changes++
		l.out.Promise(l.Destroyed())
		l.out.Syncs.Ask()
	}
}

// Destroyed returns all that the node knows.
func (l *Ledger) Destroyed() *wire.Destroyed { return &l.Restarts.Destroyed.Destroyed }

// NoteDependent adds a write's dependencies from before a restart to the record of that.
// Plain restarts have such writes too, so the news waits for the next ping. One goes
// out as soon as the node hears of destroyed times.
func (l *Ledger) NoteDependent(write *wire.Request) {
	if write.Era >= l.Restarts.Restarts.Last() {
		return
	}
	all, changed := l.Restarts.Restarts, false
	for _, times := range [...]*stamp.Vector{&write.Cut, &write.Before} {
		for r, t := range times {
			for i := len(all) - 1; t != 0 && i >= 0 && all[i].Name >= max(t, write.Era+1); i-- {
				if t > all[i].Depended[r] {
					all[i].Depended[r], changed = t, true
				}
			}
		}
	}
	if changed {
		l.out.Journal.Put(0, &l.Restarts.Restarted)
	}
}

// HiddenBy returns a time that covers the versions of a region's destroyed writes, if a
// surviving write may depend on one, and otherwise zero.
func (r *Restarts) HiddenBy(region stamp.Region, destroyed stamp.Interval) stamp.Time {
	all := r.Restarts
	i := all.After(destroyed.To - 1)
	if all.Forgot(destroyed.To) || i == len(all) || all[i].Depended[region] <= destroyed.From {
		return 0
	}
	return max(destroyed.To, all[i].Depended[region]+nodeview.MaxLead)
}

// MayPrecede reports whether a destroyed write may be in a writer's past. A session
// that began after the loss cannot have seen one. Times without an end went with a retired
// region. Every floor lies among those, but only a session that was there saw their writes.
func (d *destroyed) MayPrecede(write *wire.Request) bool {
	for r := range topology.RegionsIn(d.regions) {
		for i, in := range d.Times[r] {
			if in.To == stamp.Never && write.Visited&(1<<r) == 0 {
				continue
			}
			// A further restart may have put a later time in the place of one of these.
			if write.Era < in.To && (d.Times[r][i:i+1].Has(write.Cut[r]) || write.Before[r] > in.From) {
				return true
			}
		}
	}
	return false
}

// AnnounceDestroyed tells every node to take no write that depends on those times of region r.
func (l *Ledger) AnnounceDestroyed(r stamp.Region, times stamp.Interval) {
	var m wire.Destroyed
	m.Times[r] = stamp.Intervals{times}
	l.HearDestroyed(&m)
}
