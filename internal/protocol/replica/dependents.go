package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The audit misses a restore if no replica got any of the lost history. A write that depends
// on a time of that history still shows it, so a group that has resumed from copied files
// asks the question of an inquest too. While some node may yet explain such a time, the
// group exchanges nothing with the replicas that hold the write, which keeps it invisible.
//
// Disks that are no copies are not asked. A forged token can claim a time in any outage,
// and would then cost a plain restart all its values.

// lacks reports whether no group of the region is known to have served at local time t.
func (s *Replica) lacks(t stamp.Time) bool {
	d := &s.doubts
	return d.Unasked && d.Outages.Has(t) && t > s.local().loss.At && !s.env.Uptime.Has(t)
}

// lacksDependency reports whether one of these writes depends on such a time. A replica
// that may yet resume does not know its outage, and counts all times after its disk.
func (s *Replica) lacksDependency(entries []*mvcc.Entry) bool {
	if s.phase == wire.Waiting {
		return slices.ContainsFunc(entries, func(e *mvcc.Entry) bool { return e.Deps[s.home] > s.reached() })
	}
	return s.doubts.Unasked && slices.ContainsFunc(entries, func(e *mvcc.Entry) bool { return s.lacks(e.Deps[s.home]) })
}

// checkDependents finds a fork, or ends the question, once every node has spoken.
func (s *Replica) checkDependents() {
	d := &s.doubts
	if s.phase != wire.Active || !d.Unasked || len(d.Outages) > 0 && !s.env.AllHaveSpoken(d.Outages[len(d.Outages)-1].To) {
		return
	}
	for _, restart := range s.env.Restarts.Restarts {
		if t := restart.Depended[s.home]; s.lacks(t) {
			i := slices.IndexFunc(d.Outages, func(in stamp.Interval) bool { return t <= in.To })
			s.addDoubts(&wire.Doubts{Known: d.Outages[i].From, Restarted: restart.Name})
			s.noteFork(s.home)
			return
		}
	}
	d.Unasked, s.history.unsaved = false, true
}
