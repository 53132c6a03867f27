package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The audit misses a restore if no replica got any of the lost history. A write that depends
// on a time of that history still shows it, so a group that has resumed from suspect disks
// asks the question of an inquest too. While some node may yet explain such a time, the
// group exchanges nothing with the replicas that hold the write, which keeps it invisible.
//
// Disks are suspect if they are copies, or another region heard the group go on after them.
// Others are not asked, since a forged token can claim a time in any outage, and would cost
// a plain restart all its values. But nodes take no write whose past lies beyond a cut, so
// a dependent of a history that went on for long after the disks comes with that proof.

// unserved reports whether no group of the region is known to have served at local time t.
func (s *Replica) unserved(t stamp.Time) bool {
	return s.doubts.Outages.Has(t) && t > s.local().loss.At && !s.env.Uptime.Has(t)
}

// lacks reports whether t may be of a history that suspect disks lack.
func (s *Replica) lacks(t stamp.Time) bool { return s.doubts.Unasked && s.unserved(t) }

// lacksDependency reports whether one of these writes depends on such a time. A replica
// that may yet resume does not know its outage, and counts all times after its disk.
func (s *Replica) lacksDependency(from topology.NodeID, entries []*mvcc.Entry) bool {
	if s.phase == wire.Waiting {
		return slices.ContainsFunc(entries, func(e *mvcc.Entry) bool { return e.Deps[s.home] > s.reached() })
	}
	d := &s.doubts
	open := d.Unasked || d.auditing() && !slices.Contains(d.passed, from) // it may yet bring that proof
	return open && slices.ContainsFunc(entries, func(e *mvcc.Entry) bool { return s.unserved(e.Deps[s.home]) })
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
