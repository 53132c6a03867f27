package replica

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// shown keeps tokens, with Syncs.Always, from taking on a local time that no disk shows. A token
// with a time past the end of three whole journals is then of a history that they lack, though
// a snapshot of their volumes has the same bytes as a loss of power.
//
// A write's stamp is given after its entry is synced, so its writer and its readers wait for one
// more sync; see acks and exposure. The horizon waits here, for a journalled watermark.
type shown struct {
	// syncedUp is a local watermark on the node's disk, and syncingUp will be once the sync under way has ended.
	syncedUp, syncingUp stamp.Time
}

// diskShows reports whether tokens may be given local time t. It sees that they soon may.
func (s *journal) diskShows(t stamp.Time) bool {
	if !s.env.Syncs.Always || t <= s.syncedUp {
		return true
	}
	s.coverGiven(t)
	if t > s.syncingUp {
		s.env.Syncs.Ask()
	}
	return false
}

// MayGive is for the deadline of a value that a read has found expired.
func (o *owner) MayGive(t stamp.Time) bool {
	o.journal.coverGiven(t)
	return o.journal.diskShows(t)
}
