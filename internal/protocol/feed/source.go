package feed

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// source feeds a stream from the node's own replica. It is the Tap of that one's store.
//
// At each tick it takes a step: it picks the replica's position, reads the keys whose notes
// that covers, and publishes them. Once in each beat, the stream then moves to that position.
type source struct {
	*stream
	// store is nil while it taps none. It began to when the shard had lastLoss, and those regions were sealed.
	store    *mvcc.Store
	lastLoss stamp.Time
	sealed   uint8
	// stoppedAt is when it last stopped. No position from before then covers a later since.
	stoppedAt stamp.Time

	// unbegun are the topics that it has no notes for yet, and noted those that the next whole step makes ready.
	unbegun, noted []*topic
	notes          notes
	step           *step
	// stepped is the view of the last step. A replica's floor may fall back, and would then hide a mark that is being followed.
	stepped stamp.Vector
	// states and olderStates have what it last said of keys. The first began at statesAt.
	states, olderStates map[string]state
	statesAt            stamp.Time
}

// state is what tells one change of a key from the next.
type state struct {
	found   bool
	version stamp.Version
	expires stamp.Time
}

type step struct {
	to wire.Position
	// whole says that the stream is to move there, since the step reads all that has changed by then.
	whole bool
	// begins counts the source's noted topics that it is for.
	begins int
	causes map[string]cause
	// before has what the store showed, as the step began, of the keys that it reads only for their marks.
	// Later it may have a mark's value, whose own note is for a later step.
	before map[string]mvcc.Record
	reads  []*gateway.Op
	open   int
}

func (s *source) Wants(key []byte) bool {
	return topicOf(&s.index, key, anyTopic) != nil && !keyspace.Reserved(key)
}

func (s *source) Entry(key []byte, due mvcc.Due, marks bool) {
	if due.Lasts > s.env.Now+ownDeadlines && topicOf(&s.index, key, wantsSets) == nil {
		return
	}
	n := &note{key: string(key), due: due, cause: byEntry}
	if marks {
		n.cause = byMark
	}
	s.note(n)
}

func (s *source) Settled(key []byte) {
	s.note(&note{key: string(key), due: mvcc.Due{View: s.store.Horizon}, cause: byStore})
}

func (s *source) Expired(key []byte) {
	if !keyspace.IsMessage(key) {
		s.note(&note{key: string(key), cause: byDeadline})
	}
}

func (s *source) note(n *note) {
	if s.notes.bytes <= maxNoteBytes { // beyond that, the next tick starts again
		s.notes.add(n)
	}
}

// newcomers is the Tap of the topics that are about to begin.
type newcomers struct{ *source }

func (n newcomers) Wants(key []byte) bool {
	return topicOf(&n.index, key, func(t *topic) bool { return !t.ready }) != nil && !keyspace.Reserved(key)
}

// stop forgets all that it knew. Its followers come back, or go elsewhere, and learn there whether they have a gap.
func (s *source) stop() {
	if s.store == nil {
		return
	}
	if s.store.Tap == s {
		s.store.Tap = nil
	}
	s.endSessions(everySession)
	s.logBytes -= s.log.bytes
	s.log, s.through = log{}, wire.Position{}
	*s = source{stream: s.stream, unbegun: slices.Clone(s.all), stoppedAt: s.env.Now}
	for _, t := range s.all {
		t.ready = false
	}
}

func (s *source) tick() {
	var store *mvcc.Store
	var lastLoss stamp.Time
	replica := s.node.Replica(s.shard)
	if replica != nil {
		store, lastLoss = replica.FeedStore()
	}
	if store == nil || store != s.store || store.Tap != s || lastLoss != s.lastLoss || s.env.Sealed != s.sealed || s.notes.bytes > maxNoteBytes {
		s.stop()
	}
	if store == nil {
		s.endSessions(everySession)
		return
	}
	s.store, s.lastLoss, s.sealed, store.Tap = store, lastLoss, s.env.Sealed, s
	if len(s.unbegun) > 0 {
		store.Recount(newcomers{s})
		for _, t := range s.unbegun {
			t.since = wire.Position{View: store.Horizon, Swept: max(store.Limits.Expired, lastLoss, s.stoppedAt)}
		}
		s.unbegun, s.noted = nil, append(s.noted, s.unbegun...)
	}
	if to, whole, ok := replica.FeedPosition(); ok && s.step == nil && to.View.Covers(&s.stepped) {
		moves := len(s.noted) > 0 || s.beats(&s.through, &to, s.quickUntil)
		whole = whole && s.reaches(&to.View, store.Horizon) // a copy may take that past the watermark, and its notes are due only there
		s.beginStep(to, whole && moves && replica.FeedMayGive(to.View[s.home]))
	}
}

func (s *source) beginStep(to wire.Position, whole bool) {
	var keys, messages [][]byte
	var causes map[string]cause
	for n := s.notes.take(&to.View); n != nil; n = s.notes.take(&to.View) {
		if causes == nil {
			causes = map[string]cause{}
		}
		switch {
		case causes[n.key] != 0:
		case keyspace.IsMessage(n.key):
			messages = append(messages, []byte(n.key))
		default:
			keys = append(keys, []byte(n.key))
		}
		causes[n.key] |= n.cause
		if due := &n.due; due.Safe > to.View[due.Origin] { // the replica that answers may lack it yet
			due.View[due.Origin] = due.Safe
			s.note(n)
		}
		if len(causes) == stepKeys {
			whole = false
			break
		}
	}
	if len(causes) == 0 && !whole {
		return
	}
	st := &step{to: to, whole: whole, begins: len(s.noted), causes: causes}
	for key, why := range causes {
		if why == byMark {
			if st.before == nil {
				st.before = map[string]mvcc.Record{}
			}
			st.before[key], _ = s.store.Glance([]byte(key), &mvcc.View{At: to.View})
		}
	}
	for _, keys := range slices.AppendSeq(slices.Collect(slices.Chunk(keys, readKeys)), slices.Chunk(messages, readMessages)) {
		st.reads = append(st.reads, &gateway.Op{Keys: keys, Done: func(*gateway.Op) {
			if st.open--; st.open == 0 {
				s.wake()
			}
		}})
	}
	s.step, s.stepped, st.open = st, to.View, len(st.reads)
	for _, op := range st.reads {
		s.gateway.Notice(op, &to.View)
	}
	s.wake()
}

func (s *source) endStep() {
	st := s.step
	if st == nil || st.open > 0 {
		return
	}
	s.step = nil
	if s.store.Tap != s { // the next tick starts again
		return
	}
	if s.env.Mono-s.statesAt > rememberFor || len(s.states) > rememberKeys {
		s.states, s.olderStates, s.statesAt = nil, s.states, s.env.Mono
	}
	for _, op := range st.reads {
		if op.Err == nil {
			s.publishRead(op, st)
			continue
		}
		st.whole = false
		for _, key := range op.Keys {
			s.note(&note{key: string(key), cause: st.causes[string(key)]})
		}
	}
	if st.whole {
		s.through.View, s.through.Swept = st.to.View, max(s.through.Swept, min(st.to.Swept, st.to.View[s.home]-afterDeadline))
		for _, t := range s.noted[:st.begins] {
			t.ready = true
		}
		s.noted = slices.Delete(s.noted, 0, st.begins)
	}
}

func (s *source) publishRead(op *gateway.Op, st *step) {
	changes, now := wire.Changes{At: wire.Position{View: op.Token.Cut}, Era: op.Token.Era}, s.env.Now
	view := mvcc.View{At: st.to.View}
	view.At.Merge(&s.store.Horizon)
	for i, name := range op.Keys {
		key, result := string(name), &op.Results[i]
		why, read := st.causes[key], state{result.Found, result.Version, result.Expires}
		own, marked := s.store.Glance(name, &view)
		if marked { // its commit record is in another shard, which tells this one nothing
			s.note(&note{key: key, cause: byMark})
		}
		if why != byMark && read == (state{}) { // one forgotten tombstone looks like another
			s.forgetState(key)
		}
		// A mark changes nothing by itself, but for a fill that it spoils.
		unchanged := why == byMark && read == stateOf(new(st.before[key]), now) && own.Flags != mvcc.Dead|mvcc.Filled
		if unchanged || !s.remember(key, read) {
			continue
		}
		change := wire.KeyChange{Key: key, Version: read.version}
		if keyspace.IsMessage(key) {
			if change.Message = string(result.Value); read.found {
				changes.List = append(changes.List, change)
			}
			continue
		}
		ended := own.Version == read.version && own.Expires != 0 && own.Expires <= now
		switch {
		case read.found && read.expires != 0 && read.expires < now+ownDeadlines:
			n := &note{key: key, cause: byDeadline}
			n.due.View[s.home] = read.expires + afterDeadline
			s.note(n)
		case read.found:
		case ended && (own.Flags&mvcc.Dead == 0 || why&(byDeadline|byEntry) == byDeadline):
			change.Kind = wire.ChangeExpired
		default:
			change.Kind = wire.ChangeDel
		}
		switch { // another replica may come to these later, at the same view
		case why&byStore != 0, !read.found && !ended:
			changes.At.Swept = now
		case !read.found:
			changes.At.Swept = max(changes.At.Swept, own.Expires)
		}
		changes.List = append(changes.List, change)
	}
	if len(changes.List) > 0 {
		changes.Token = op.Token.String()
		s.counts.Published += uint64(len(changes.List))
		s.publish(&changes)
	}
}

func stateOf(r *mvcc.Record, now stamp.Time) state {
	if mvcc.Live(r, now) {
		return state{true, r.Version, r.Expires}
	}
	return state{version: r.Version}
}

// remember reports whether a key's state is news.
func (s *source) remember(key string, is state) bool {
	was, known := s.states[key]
	if !known {
		was, known = s.olderStates[key]
	}
	if s.states == nil {
		s.states = map[string]state{}
	}
	s.states[key] = is
	return !known || was != is
}

func (s *source) forgetState(key string) {
	delete(s.states, key)
	delete(s.olderStates, key)
}

// forgetStates follows the end of a topic, whose keys may then change unseen.
func (s *source) forgetStates(t *topic) {
	switch {
	case !t.Prefix:
		s.forgetState(t.Name)
	case !keyspace.IsMessage(t.Name): // a message never changes
		s.states, s.olderStates = nil, nil
	}
}
