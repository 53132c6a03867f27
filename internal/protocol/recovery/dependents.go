package recovery

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The audit misses a restore if no replica got any of the lost history. A write that depends
// on a time of that history still shows it, so a group that has resumed from suspect disks
// asks the question of a dependency check too. While some node may yet explain such a time, the
// group exchanges nothing with the replicas that hold the write, which keeps it invisible.
//
// Disks are suspect if those of some group of the region are copies, or were outlived by what
// another region heard of that group. Others are not asked, since a forged token can claim a
// time in any outage, and would cost a plain restart all its values. But nodes take no write
// before its past has arrived, so a dependent of a lost history comes with that proof.

// unserved reports whether no group of the region is known to have served at local time t.
func (g *Gate) unserved(t stamp.Time) bool {
	return g.Doubts.Outages.Has(t) && t > g.latest[g.home].At && !g.ledger.Uptime.Has(t)
}

// lacks reports whether t may be of a history that suspect disks lack.
func (g *Gate) lacks(t stamp.Time) bool {
	return (g.Doubts.Unasked || t <= g.ledger.Restarts.Suspect) && g.unserved(t)
}

// WithholdsWatermark reports whether other regions would be shown a write that depends on
// a time that the group lacks. The subscriber's node may hold one, or any that has spoken.
// Groups that resume together get a moment to tell each other of suspect disks.
func (g *Gate) WithholdsWatermark(depended stamp.Time) bool {
	d := &g.Doubts
	if len(d.Outages) == 0 {
		return false
	}
	early := g.view.Now < d.Outages[len(d.Outages)-1].To+restartSpread
	return g.lacks(depended) || g.ledger.Restarts.anyDepended(g.home, func(t stamp.Time) bool {
		return g.lacks(t) || early && g.unserved(t) && !d.Margins.Has(t)
	})
}

// MayLackDependency reports whether LacksDependency is true of any time.
func (g *Gate) MayLackDependency(from topology.NodeID) bool {
	return g.Doubts.Unasked || g.Doubts.Auditing() && !slices.Contains(g.Doubts.Passed, from) // it may yet bring that proof
}

// LacksDependency reports whether a write that a node has sent depends on such a time, given its local one.
func (g *Gate) LacksDependency(from topology.NodeID, t stamp.Time) bool {
	// Other groups may lack a time that this one has been vouched, and have yet to hear.
	early := g.Doubts.Unasked && (g.ledger.Restarts.Suspect == 0 || g.view.Mono < g.ledger.Restarts.suspectAt+restartSpread)
	return g.MayLackDependency(from) && (g.unserved(t) || early && g.ledger.Uptime.MayLieInOutage(t))
}

// CheckDependents returns the doubts of a fork, or ends the question, once every node has spoken.
func (g *Gate) CheckDependents(active bool) (fork *wire.Doubts) {
	d := &g.Doubts
	d.Impugned = false
	if !active || !d.Unasked && g.ledger.Restarts.Suspect == 0 {
		return nil
	}
	if len(d.Outages) > 0 {
		resumed := d.Outages[len(d.Outages)-1].To
		if d.Unasked {
			g.ledger.Suspect(resumed)
		}
		d.Impugned = g.ledger.Restarts.anyDepended(g.home, func(t stamp.Time) bool { return g.lacks(t) && !d.Margins.Has(t) })
		if !g.view.AllHaveSpoken(resumed) {
			return nil
		}
	}
	for _, restart := range g.ledger.Restarts.Restarts {
		if t := restart.Depended[g.home]; g.lacks(t) {
			i := slices.IndexFunc(d.Outages, func(in stamp.Interval) bool { return t <= in.To })
			return &wire.Doubts{Known: d.Outages[i].From, Restarted: restart.Name}
		}
	}
	d.Unasked, g.Unsaved = false, g.Unsaved || d.Unasked
	return nil
}
