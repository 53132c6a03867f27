package recovery

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Pings carry only the latest restarts. Those that drop out of that list are kept apart, for
// tokens that have been idle since. Nodes exchange them when a link comes up.

// maxOldRestarts bounds what a crash loop can add to every checkpoint and new link.
const maxOldRestarts = 1 << 14

// mergeRestart adds what r says to the latest restarts, and reports whether any of it was new.
func (r *Restarts) mergeRestart(more wire.Restart) (changed bool) {
	if all := r.Restarts; len(all) == wire.MaxRestarts && !all.Knows(more.Name) {
		r.mergeOld(wire.Restart{Name: all[0].Name, Reached: all[0].Reached})
	}
	return r.Restarts.Merge(more)
}

func (r *Restarts) findOld(name stamp.Time) (int, bool) {
	return slices.BinarySearchFunc(r.old, name, func(old wire.Restart, name stamp.Time) int { return cmp.Compare(old.Name, name) })
}

func (r *Restarts) mergeOld(more wire.Restart) (changed bool) {
	switch i, found := r.findOld(more.Name); {
	case found:
		changed = more.Reached > r.old[i].Reached
		r.old[i].Reached = max(r.old[i].Reached, more.Reached)
	case i > 0 || len(r.old) < maxOldRestarts:
		r.old, changed = slices.Insert(r.old, i, more), true
		r.old = r.old[max(len(r.old)-maxOldRestarts, 0):]
	}
	return changed
}

// OldRestarts returns those that are no longer among the latest.
func (l *Ledger) OldRestarts() *wire.OldRestarts { return &wire.OldRestarts{Restarts: l.Restarts.old} }

// ReplayOldRestarts merges more, and returns those that were new.
func (l *Ledger) ReplayOldRestarts(m *wire.OldRestarts) (news *wire.OldRestarts) {
	news = &wire.OldRestarts{}
	for _, r := range m.Restarts {
		if l.Restarts.mergeOld(r) {
			news.Restarts = append(news.Restarts, r)
		}
	}
	return news
}

// GaveLongAgo is Gave for a name that the latest restarts no longer reach back to.
func (r *Restarts) GaveLongAgo(name, t stamp.Time) bool {
	next, found := r.findOld(name)
	switch {
	case found:
		next++
	case name != 0 || len(r.old) == 0 || len(r.old) == maxOldRestarts:
		return false
	}
	// After the last comes the first of the latest, by which Gave judges.
	return next == len(r.old) || t <= r.old[next].Reached
}
