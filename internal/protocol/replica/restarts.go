package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// Restarts is what a node knows of the times that groups started from their disks
// alone. Any of those disks may have been a backup.
//
// Each such start has a name, which pings spread and tokens carry. A token of a history
// that the disks lack names a restart that nobody knows, or has a time that no node
// gave out before the next one. That holds whatever the clocks say.
type Restarts struct {
	wire.Restarted
	destroyed destroyed
	// Changes counts the changes to both.
	Changes uint64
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
	// untold is the last of the restarts, while tokens may not be told of it yet.
	untold untold
}

// untold is what a restart's name waits for. A token that outlived every record of its
// name would be refused for good, so the name must be on this disk and on another node.
//
// To tokens the node has meanwhile yet to hear, which is true enough for as long as the
// times that it gives out are within the ceiling that it added to Reached.
type untold struct {
	name, ceiling stamp.Time
	sync          syncNumber
	shared        bool
}

// restartSpread is how long nodes in reach get to add their part to a new restart.
const restartSpread = 300 * ms

// HearRestarts merges another node's list.
func (e *Env) HearRestarts(theirs wire.Restarts) {
	e.addRestarts(theirs)
	if u := &e.Restarts.untold; u.name == theirs.Last() {
		u.shared = true
		e.TellRestart()
	}
}

// TellRestart lets tokens have the last restart's name, if it is safe or can wait no
// longer. With Syncs.Always, a higher ceiling counts only once a sync has covered both.
func (e *Env) TellRestart() {
	u := &e.Restarts.untold
	synced, outgrown := e.Syncs.done(u.sync), e.Restarts.ceiling > u.ceiling
	if synced && u.shared || outgrown && (synced || !e.Syncs.Always) {
		e.Restart = max(e.Restart, u.name)
	}
}

func (e *Env) addRestarts(theirs wire.Restarts) {
	own, changed := &e.Restarts, false
	for _, r := range theirs {
		if !own.Restarts.Knows(r.Name) {
			reached := own.ceiling
			if later := own.Restarts.After(r.Name); later < len(own.Restarts) {
				reached = own.Restarts[later].Reached // its tokens have named that one since
			}
			r.Reached = max(r.Reached, reached)
			r.Depended.Merge(&own.Depended)
		}
		changed = own.Restarts.Merge(r) || changed
	}
	if changed {
		own.Changes++
		e.Journal.Put(0, &own.Restarted)
		e.Syncs.want(e.Syncs.next())
		e.Promised = true
	}
	if last := own.Restarts.Last(); last > max(e.Restart, own.untold.name) {
		own.untold = untold{name: last, ceiling: own.ceiling, sync: e.Syncs.next()}
	}
}

// ReplayRestarts applies a frame of the journal.
func (e *Env) ReplayRestarts(m *wire.Restarted) {
	for _, r := range m.Restarts {
		e.Restarts.Restarts.Merge(r)
	}
	e.Restarts.Depended.Merge(&m.Depended)
	e.Restart = e.Restarts.Restarts.Last()
}

// restartSince returns the first restart from time t on, and announces one if there is none.
func (e *Env) restartSince(t stamp.Time) wire.Restart {
	if e.Restarts.Restarts.Last() < t {
		name := max(e.Now, t)
		// A clock that begins again from the journal shows the same time at each such start.
		if wait := e.replayedCeiling - name; wait > 0 {
			name += stamp.Time(e.Rand.Int64N(int64(wait)))
		}
		e.addRestarts(wire.Restarts{{Name: name}})
	}
	all := e.Restarts.Restarts
	return all[all.After(t-1)]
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
	outran = t > max(e.replayedCeiling, e.replayedUp, own.Cleared, own.outran) && (own.firstUp == 0 || t < own.firstUp)
	if outran {
		own.outran = t
	}
	return outran
}
