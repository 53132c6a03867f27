package recovery

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Restarts is what a node knows of the times that groups started from their disks
// alone. Any of those disks may have been a backup.
//
// Each such start has a name, which pings spread and tokens carry. A token of a history
// that the disks lack names a restart that nobody knows, or has a time that no node
// gave out before the next one. That holds whatever the clocks say.
type Restarts struct {
	wire.Restarted
	// old are in order of their names; see oldrestarts.go.
	old       wire.Restarts
	Destroyed destroyed
	proposals proposals
	// Changes counts the changes to these.
	Changes uint64
	// Suspect is the time up to which some disks of this region may lack a history; see dependents.go.
	// suspectAt is when that last rose.
	Suspect, suspectAt stamp.Time
	// newsAt is when the node last heard of a further restart.
	newsAt stamp.Time
	// Heard has a bit for each region whose list has been merged since the node started.
	Heard uint8
	// Ceiling covers every time that the node's replicas have given to a token.
	Ceiling stamp.Time
	// firstUp is the first Reached that is of this run of the node.
	firstUp stamp.Time
	// Outran, unless zero, is a time that the node had reached before it started, by
	// another's word, and that its journal falls short of.
	Outran stamp.Time
	// Cleared is the highest local watermark of any replica whose data the node has
	// dropped. Others remember it as reached, though no replica shows it any more.
	Cleared stamp.Time
}

// HearRestarts merges another node's list.
func (l *Ledger) HearRestarts(theirs wire.Restarts) {
	own, changed := &l.Restarts, false
	for _, r := range theirs {
		if !own.Restarts.Knows(r.Name) {
			reached := own.Ceiling
			if later := own.Restarts.After(r.Name); later < len(own.Restarts) {
				reached = own.Restarts[later].Reached // its tokens have named that one since
			}
			r.Reached = max(r.Reached, reached)
			r.Depended.Merge(&own.Depended)
			own.newsAt = l.view.Mono
		}
		changed = own.mergeRestart(r) || changed
	}
	if changed {
		own.Changes++
		l.view.Restart = own.Restarts.Last()
		l.out.Promise(&own.Restarted)
		if own.dropNeedless() {
			l.journalProposals()
		}
		l.out.Syncs.Ask()
	}
}

// ReplayRestarts applies a frame of the journal.
func (l *Ledger) ReplayRestarts(m *wire.Restarted) {
	for _, r := range m.Restarts {
		l.Restarts.mergeRestart(r)
	}
	l.Restarts.Depended.Merge(&m.Depended)
	l.Restarts.dropNeedless()
	l.view.Restart = l.Restarts.Restarts.Last()
}

// AnnouncedSince reports whether a restart from time t on is known, and proposes one if not.
func (l *Ledger) AnnouncedSince(t stamp.Time) bool {
	if l.view.Restart < t {
		l.proposeSince(t)
	}
	return l.view.Restart >= t
}

// Since returns the first restart from time t on. Until there is one, t stands for it.
func (r *Restarts) Since(t stamp.Time) wire.Restart {
	all := r.Restarts
	if i := all.After(t - 1); i < len(all) {
		return all[i]
	}
	return wire.Restart{Name: t}
}

// EndOfStop returns how long other groups may have run, if they stopped together with a
// disk that ends at t. After a restart, the group may have served from that disk again.
func (r *Restarts) EndOfStop(t stamp.Time) stamp.Time { return min(t+stopSpread, r.Since(t+1).Name) }

// anyDepended reports whether what writes depended on at some restart, of region's times, passes a test.
func (r *Restarts) anyDepended(region stamp.Region, test func(stamp.Time) bool) bool {
	return slices.ContainsFunc(r.Restarts, func(restart wire.Restart) bool { return test(restart.Depended[region]) })
}

// SpreadSince reports whether a restart from time t on is known, and nodes in reach have
// had the time to add their part to it. It proposes one if there is none.
func (l *Ledger) SpreadSince(t stamp.Time) bool {
	return l.AnnouncedSince(t) && l.view.Now >= l.Restarts.Since(t).Name+restartSpread && l.view.Mono >= l.Restarts.newsAt+restartSpread
}
