package recovery

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// The audit misses a restore if no replica got any of the lost history. A write that depends
// on a time of that history still shows it, so a group that has resumed from suspect disks
// asks the question of a dependency check too. While some node may yet explain such a time, the
// group exchanges nothing with the replicas that hold the write, which keeps it invisible.
//
// Disks are suspect if those of some group of the region are copies, or were outlived by what
// another region heard of that group. Others are not asked, since a forged token can claim a
// time in any outage, and would cost a plain restart all its values. But nodes take no write
// before its past has arrived, so a dependent of a lost history comes with that proof.

// Unserved reports whether no group of the region is known to have served at local time t.
func (g *Gate) Unserved(t stamp.Time) bool {
	return g.Doubts.Outages.Has(t) && t > g.latest[g.home].At && !g.ledger.Uptime.Has(t)
}

// Lacks reports whether t may be of a history that suspect disks lack.
func (g *Gate) Lacks(t stamp.Time) bool {
	return (g.Doubts.Unasked || t <= g.ledger.Restarts.Suspect) && g.Unserved(t)
}

// WithholdsWatermark reports whether other regions would be shown a write that depends on
// a time that the group lacks. The subscriber's node may hold one, or any that has spoken.
// Groups that resume together get a moment to tell each other of suspect disks.
func (g *Gate) WithholdsWatermark(depended stamp.Time) bool {
	d := &g.Doubts
	if len(d.Outages) == 0 {
		return false
	}
	early := g.view.Now < d.Outages[len(d.Outages)-1].To+RestartSpread
	return g.Lacks(depended) || g.ledger.Restarts.AnyDepended(g.home, func(t stamp.Time) bool {
		return g.Lacks(t) || early && g.Unserved(t) && !d.Margins.Has(t)
	})
}
