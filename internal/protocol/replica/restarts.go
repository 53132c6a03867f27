package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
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
	destroyed destroyed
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
	// ceiling covers every time that the node's replicas have given to a token.
	ceiling stamp.Time
	// firstUp is the first Reached that is of this run of the node.
	firstUp stamp.Time
	// outran, unless zero, is a time that the node had reached before it started, by
	// another's word, and that its journal falls short of.
	outran stamp.Time
	// Cleared is the highest local watermark of any replica whose data the node has
	// dropped. Others remember it as reached, though no replica shows it any more.
	Cleared stamp.Time
}

// HearRestarts merges another node's list.
func (e *Env) HearRestarts(theirs wire.Restarts) {
	own, changed := &e.Restarts, false
	for _, r := range theirs {
		if !own.Restarts.Knows(r.Name) {
			reached := own.ceiling
			if later := own.Restarts.After(r.Name); later < len(own.Restarts) {
				reached = own.Restarts[later].Reached // its tokens have named that one since
			}
			r.Reached = max(r.Reached, reached)
			r.Depended.Merge(&own.Depended)
			own.newsAt = e.Mono
		}
		changed = own.mergeRestart(r) || changed
	}
	if changed {
		own.Changes++
		e.Restart = own.Restarts.Last()
		e.Journal.Put(0, &own.Restarted)
		if own.dropNeedless() {
			e.journalProposals()
		}
		e.Syncs.want(e.Syncs.next())
		e.Promised = true
	}
}

// inheritDependencies takes on what the writes of a copy's source depend on. Settled records do
// not tell, and an inquest must count them even when all their first holders are gone.
func (s *Replica) inheritDependencies(from topology.NodeID, m *wire.Restarted) {
	own := &s.env.Restarts
	if from != s.source || own.Depended.Covers(&m.Depended) {
		return
	}
	s.env.HearRestarts(m.Restarts) // first, or later writes would count as from before those
	own.Depended.Merge(&m.Depended)
	s.env.Journal.Put(0, &own.Restarted)
}

// ReplayRestarts applies a frame of the journal.
func (e *Env) ReplayRestarts(m *wire.Restarted) {
	for _, r := range m.Restarts {
		e.Restarts.mergeRestart(r)
	}
	e.Restarts.Depended.Merge(&m.Depended)
	e.Restarts.dropNeedless()
	e.Restart = e.Restarts.Restarts.Last()
}

// announcedSince reports whether a restart from time t on is known, and proposes one if not.
func (e *Env) announcedSince(t stamp.Time) bool {
	if e.Restart < t {
		e.proposeSince(t)
	}
	return e.Restart >= t
}

// since returns the first restart from time t on. Until there is one, t stands for it.
func (r *Restarts) since(t stamp.Time) wire.Restart {
	all := r.Restarts
	if i := all.After(t - 1); i < len(all) {
		return all[i]
	}
	return wire.Restart{Name: t}
}

// endOfStop returns how long other groups may have run, if they stopped together with a
// disk that ends at t. After a restart, the group may have served from that disk again.
func (r *Restarts) endOfStop(t stamp.Time) stamp.Time { return min(t+stopSpread, r.since(t+1).Name) }

// anyDepended reports whether what writes depended on at some restart, of region's times, passes a test.
func (r *Restarts) anyDepended(region stamp.Region, test func(stamp.Time) bool) bool {
	return slices.ContainsFunc(r.Restarts, func(restart wire.Restart) bool { return test(restart.Depended[region]) })
}

// spreadSince reports whether a restart from time t on is known, and nodes in reach have
// had the time to add their part to it. It proposes one if there is none.
func (e *Env) spreadSince(t stamp.Time) bool {
	return e.announcedSince(t) && e.Now >= e.Restarts.since(t).Name+restartSpread && e.Mono >= e.Restarts.newsAt+restartSpread
}

// restartedAfter reports whether a watermark shows that the group, whose disks end at
// reached, went on past a restart and past their ceiling. A loss of power leaves no such
// disks, since a restart is synced at once.
func (s *Replica) restartedAfter(reached, ceiling, watermark stamp.Time) bool {
	all := s.env.Restarts.Restarts
	i := all.After(reached)
	return watermark > ceiling && i < len(all) && all[i].Name < watermark && all[i].Name != s.doubts.Restarted
}

// Reached returns how far the node's journal shows it serving, for others to remember.
func (e *Env) Reached() stamp.Time {
	if e.Restarts.firstUp == 0 && e.journalledUp > e.replayedUp {
		e.Restarts.firstUp = e.journalledUp
	}
	return e.journalledUp
}

// HearReached takes another node's memory of Reached, and reports whether that is further
// past the journal's end than was known.
func (e *Env) HearReached(t stamp.Time) (outran bool) {
	own := &e.Restarts
	outran = t > max(e.replayedSlack, e.replayedUp, own.Cleared, own.outran) && (own.firstUp == 0 || t < own.firstUp)
	if outran {
		own.outran = t
	}
	return outran
}
