package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A replica's part in a restart that keeps the memory; see node/keep.go.

// Kept is what a replica leaves beside the frames of a checkpoint.
type Kept struct {
	Shard keyspace.Shard
	Arena int
	Store mvcc.Kept
	Logs  [stamp.MaxRegions][stamp.LogsPerRegion]struct{ Base, Holes, Thinned uint64 }
	// A replay would work the rest out from the entries that have since settled.
	LoggedPast, LastFrom, Newest, TallyNow stamp.Time
	TallyPast                              stamp.Vector
	// Images are those that the journal names, the first so many from before its latest checkpoint.
	Images       []wire.Imaged
	ImagesBefore int
	// Unbroken says that the replica has stayed in memory since it was last active.
	Unbroken bool
}

// CanKeep reports whether the journal, with the images that it names, has just what the table does.
func (s *Replica) CanKeep() bool { return !s.images.ofCopy.open() && !s.Loading() }

// KeepRest writes the end of a checkpoint that leaves the table out. It also tells
// whether the journal's own latest checkpoint has all of this replica.
func (s *Replica) KeepRest(w *wire.Writer) {
	for walk := s.walkUnsettled(allOrigins); !walk.Done(); {
		state := &wire.State{Horizon: s.store.Horizon}
		walkInto(state, &walk, int(s.env.Tuning.CopyBytes), allOrigins)
		w.Put(s.shard, state)
	}
	for cursor, more := uint64(0), true; more; more = cursor != 0 {
		state := &wire.State{Horizon: s.store.Horizon}
		cursor = s.store.ScanArchive(cursor, func(key []byte, r mvcc.Record) {
			state.Records = append(state.Records, wire.KeyRecord{Key: key, Record: r})
		})
		w.Put(s.shard, state)
	}
	s.keepCrossings(w)
	name := s.checkpoint.checkpointNamed
	if w.Put(s.shard, &wire.State{Step: checkpointName, Life: name, Cursor: s.checkpoint.keptCursor()}); s.checkpoint.checkpointing {
		name = 0
	}
	w.Put(s.shard, &wire.State{Step: checkpointEnd, Life: name})
}

// Keep ends the replica. It writes the committed entries of its logs, which no checkpoint
// has, and without which a neighbour that lacks one would have to copy the shard.
func (s *Replica) Keep(logs *wire.Writer) Kept {
	k := Kept{
		Shard: s.shard, Arena: s.arena, Store: s.store.Keep(), LoggedPast: s.env.loggedPast, LastFrom: s.journal.lastFrom,
		Newest: s.history.newest, TallyNow: s.intake.tally.now, TallyPast: s.intake.tally.past,
		Unbroken: s.phase == wire.Active || s.history.kept, Images: s.images.named, ImagesBefore: s.images.beforeCheckpoint,
	}
	for r := range s.origins {
		for j := range s.origins[r].logs {
			l, kept := &s.origins[r].logs[j], &k.Logs[r][j]
			kept.Base, kept.Holes, kept.Thinned = l.base, l.holes, l.thinned
			for entries := l.committed(l.base); len(entries) > 0; {
				part := fitting(entries, new(max(int(s.env.Tuning.CopyBytes), 1)))
				logs.Put(s.shard, s.journal.logRecord(stamp.Region(r), j, runOf(part)))
				entries = entries[len(part):]
			}
		}
	}
	return k
}

// Inherit is New for a replica that was kept. It has only its table, until Replay, Resume and ResumeLog.
func Inherit(env *Env, k *Kept) *Replica {
	env.made++
	s := newIn(env, k.Shard, k.Arena)
	s.store.Resume(&k.Store)
	return s
}

// Resume follows the replay of the checkpoint.
func (s *Replica) Resume(k *Kept) {
	s.env.loggedPast, s.history.newest = max(s.env.loggedPast, k.LoggedPast), max(s.history.newest, k.Newest)
	s.history.kept, s.images.named, s.images.beforeCheckpoint = k.Unbroken, k.Images, k.ImagesBefore
	s.journal.stampAbove(k.LastFrom)
	s.intake.tally.now = max(s.intake.tally.now, k.TallyNow)
	s.intake.tally.past.Merge(&k.TallyPast)
	for r := range s.origins {
		for j := range s.origins[r].logs {
			l, kept := &s.origins[r].logs[j], &k.Logs[r][j]
			l.base, l.holes, l.thinned = kept.Base, kept.Holes, kept.Thinned
		}
	}
}

// ResumeLog puts back some of the entries that Keep wrote. The store has them already.
func (s *Replica) ResumeLog(m *wire.Logged) {
	l := &s.origins[m.Origin].logs[m.Log]
	for _, e := range m.Run.Entries {
		l.entries = slices.Insert(l.entries, len(l.entries)-int(l.last-l.firm), s.origins[m.Origin].clone(e))
		l.bytes += loggedBytes(e)
	}
}
