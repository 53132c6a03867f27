package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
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
// Disks are suspect if those of some group of the region are copies, or were outlived by what
// another region heard of that group. Others are not asked, since a forged token can claim a
// time in any outage, and would cost a plain restart all its values. But nodes take no write
// before its past has arrived, so a dependent of a lost history comes with that proof.

// unserved reports whether no group of the region is known to have served at local time t.
func (s *Replica) unserved(t stamp.Time) bool {
	return s.doubts.Outages.Has(t) && t > s.local().loss.At && !s.env.Uptime.Has(t)
}

// lacks reports whether t may be of a history that suspect disks lack.
func (s *Replica) lacks(t stamp.Time) bool {
	return (s.doubts.Unasked || t <= s.env.Restarts.Suspect) && s.unserved(t)
}

// withholdsWatermark reports whether other regions would be shown a write that depends on
// a time that the group lacks. The subscriber's node may hold one, or any that has spoken.
// Groups that resume together get a moment to tell each other of suspect disks.
func (s *Replica) withholdsWatermark(depended stamp.Time) bool {
	d := &s.doubts
	if len(d.Outages) == 0 {
		return false
	}
	early := s.env.Now < d.Outages[len(d.Outages)-1].To+recovery.RestartSpread
	return s.lacks(depended) || s.env.Restarts.AnyDepended(s.home, func(t stamp.Time) bool {
		return s.lacks(t) || early && s.unserved(t) && !d.Margins.Has(t)
	})
}

// lacksDependency reports whether one of these writes depends on such a time. A replica
// that may yet resume does not know its outage, and counts all times after its disk.
func (s *Replica) lacksDependency(from topology.NodeID, entries []*mvcc.Entry) bool {
	if s.phase == wire.Waiting {
		return slices.ContainsFunc(entries, func(e *mvcc.Entry) bool { return e.Deps[s.home] > s.reached() })
	}
	d := &s.doubts
	open := d.Unasked || d.auditing() && !slices.Contains(d.passed, from) // it may yet bring that proof
	// Other groups may lack a time that this one has been vouched, and have yet to hear.
	early := d.Unasked && (s.env.Restarts.Suspect == 0 || s.env.Mono < s.env.Restarts.SuspectAt+recovery.RestartSpread)
	return open && slices.ContainsFunc(entries, func(e *mvcc.Entry) bool {
		return s.unserved(e.Deps[s.home]) || early && s.env.Uptime.MayLieInOutage(e.Deps[s.home])
	})
}

// checkDependents finds a fork, or ends the question, once every node has spoken.
func (s *Replica) checkDependents() {
	d := &s.doubts
	d.impugned = false
	if s.phase != wire.Active || !d.Unasked && s.env.Restarts.Suspect == 0 {
		return
	}
	if len(d.Outages) > 0 {
		resumed := d.Outages[len(d.Outages)-1].To
		if d.Unasked {
			s.env.Suspect(resumed)
		}
		d.impugned = s.env.Restarts.AnyDepended(s.home, func(t stamp.Time) bool { return s.lacks(t) && !d.Margins.Has(t) })
		if !s.env.AllHaveSpoken(resumed) {
			return
		}
	}
	for _, restart := range s.env.Restarts.Restarts {
		if t := restart.Depended[s.home]; s.lacks(t) {
			i := slices.IndexFunc(d.Outages, func(in stamp.Interval) bool { return t <= in.To })
			s.addDoubts(&wire.Doubts{Known: d.Outages[i].From, Restarted: restart.Name})
			s.noteFork(s.home)
			return
		}
	}
	d.Unasked, s.history.unsaved = false, s.history.unsaved || d.Unasked
}
