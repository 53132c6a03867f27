package feed

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// ErrReset ends a watch that may have missed a change. Its caller begins a new one, and reads its keys again.
var ErrReset = errors.New("RESET")

var (
	errGap       = fmt.Errorf("%w some changes since the cursor are no longer known; watch again without FROM, and read the keys again", ErrReset)
	errOldCursor = fmt.Errorf("%w the cursor is over 60 s old; watch again without FROM, and read the keys again", ErrReset)
	errDisaster  = fmt.Errorf("%w writes may have been destroyed since the cursor; watch again without FROM, and read the keys again", ErrReset)
	errMoved     = fmt.Errorf("%w the scope of these keys has changed; watch again without FROM, and read the keys again", ErrReset)
	errOtherKeys = fmt.Errorf("%w the cursor is of another region, which has its own keys of these names; watch again without FROM, and read the keys again", ErrReset)
	errNotBegun  = fmt.Errorf("%w the watch could not begin: a group of these keys is out of reach, or the token's past has not arrived", gateway.ErrTryAgain)
	errStalled   = fmt.Errorf("%w this node has lost touch with a group of these keys; resume from the last cursor on another", gateway.ErrTryAgain)
	errTooMany   = fmt.Errorf("%w this node follows too many keys and prefixes", gateway.ErrBusy)
	errKeyCount  = fmt.Errorf("ERR a watch takes 1 to %d keys, or one prefix", MaxKeys)
	errQuickKeys = fmt.Errorf("ERR a QUICK watch takes up to %d keys, or one prefix", quickStreams)
	errKeySize   = fmt.Errorf("ERR the key is over the limit of %d bytes", keyspace.MaxKeyBytes)
	errReserved  = fmt.Errorf("ERR keys that begin with %q are reserved", keyspace.ReservedPrefix)
)

// Event is a change, or progress.
type Event struct {
	// KeyChange is nil for progress.
	*wire.KeyChange
	// Token covers the change. That of progress is the cursor.
	Token string
}

// Watch is one client's. Its first event is progress: a new one has then begun, and is told of every
// change that a read with that cursor may lack.
type Watch struct {
	Topics []wire.Topic
	// Token is the session's. The watch begins once the region has its past.
	Token token.Token
	// From, unless nil, is a cursor to resume from.
	From []byte
	// Quick asks for progress at each quickBeat, for copies that are served only to the sessions that it covers.
	Quick bool
	// Ready is called when there comes to be something to Take. It must not call the node.
	Ready func()

	feed   *Feed
	events []Event
	err    error
	last   *wire.KeyChange
	// stale says that it has been offered a change of another era, and is about to end.
	stale bool

	// at is its latest cursor's position, and least the view that it waits for before it begins.
	at      wire.Position
	least   stamp.Vector
	resumes *cursor
	// names has the stream of each topic. Seats and streams are set once it has begun.
	names   []streamName
	seats   []*seat
	streams []*stream
	// dueAt is when it gives up beginning, and then when it next gets progress. MovedAt is when that last rose.
	dueAt, movedAt stamp.Time
	place          *list.Element
}

// watches are those of a node, each list in the order of dueAt.
type watches struct {
	waiting, running, quick list.List
	// era and restart are those that the running ones' cursors name.
	era, restart stamp.Time
}

// Take returns the events since the last call, in spare, and then the error that has ended the watch, if any.
func (w *Watch) Take(spare []Event) (events []Event, err error) {
	events, w.events = w.events, emptied(spare)
	return events, w.err
}

// Watch starts one. It runs until it has an error, or until Unwatch.
func (f *Feed) Watch(w *Watch) {
	w.feed = f
	if err := f.admit(w); err != nil {
		w.end(err)
		return
	}
	w.dueAt, w.place = f.env.Mono+beginWithin, f.waiting.PushBack(w)
	f.counts.Watches++
	w.begin()
}

// Unwatch ends one in silence.
func (f *Feed) Unwatch(w *Watch) {
	if w.place == nil {
		return
	}
	for _, st := range w.seats {
		st.leave(f.env.Mono)
	}
	f.waiting.Remove(w.place)
	w.line().Remove(w.place)
	f.counts.Watches--
	w.place, w.seats, w.streams = nil, nil, nil
}

func (w *Watch) end(err error) {
	if errors.Is(err, ErrReset) {
		w.feed.counts.Resets++
	}
	w.feed.Unwatch(w)
	if w.err = err; len(w.events) == 0 {
		w.Ready()
	}
}

func (w *Watch) give(e Event) {
	if w.events = append(w.events, e); len(w.events) == 1 {
		w.Ready()
	}
}

func (f *Feed) admit(w *Watch) error {
	if len(w.Topics) == 0 || len(w.Topics) > MaxKeys {
		return errKeyCount
	} else if w.Quick && len(w.Topics) > quickStreams {
		return errQuickKeys
	}
	for _, t := range w.Topics {
		if len(t.Name) > keyspace.MaxKeyBytes {
			return errKeySize
		} else if keyspace.Reserved([]byte(t.Name)) || keyspace.IsMessage(t.Name) {
			return errReserved
		}
		name, err := f.streamOf(t)
		if w.names = append(w.names, name); err != nil {
			return err
		}
	}
	if err := f.gateway.Admit(&w.Token); err != nil {
		return err
	}
	if f.topics+len(w.Topics) > maxTopics/2 { // the rest is for other nodes' followers
		return errTooMany
	}
	if w.least = w.Token.Past(); w.From == nil {
		w.at = wire.Position{View: f.env.Floor(), Swept: f.env.Now}
		w.at.View.Merge(&w.least)
		w.at.View.Raise(f.home, f.env.Now)
		f.env.Clamp(&w.at.View)
		return nil
	}
	from, err := parseCursor(w.From)
	if err != nil {
		return err
	}
	w.at, w.resumes = wire.Position{View: from.view.Cut, Swept: from.swept}, &from
	switch err := f.gateway.Admit(new(from.view)); {
	case errors.Is(err, gateway.ErrLost):
		return errDisaster
	case err == nil && from.view.Cut.Max() < f.env.Now-ResumeWithin:
		return errOldCursor
	case err == nil && from.view.Visited != 1<<f.home && slices.ContainsFunc(w.Topics, f.hasKeysOfItsOwn):
		return errOtherKeys
	default:
		return err
	}
}

func meets(t wire.Topic, scope *topology.Scope) bool {
	name := keyspace.Subject(t.Name)
	return strings.HasPrefix(name, scope.Prefix) || t.Prefix && strings.HasPrefix(scope.Prefix, name)
}

// hasKeysOfItsOwn reports whether each region has, of those in a topic.
func (f *Feed) hasKeysOfItsOwn(t wire.Topic) bool {
	return slices.ContainsFunc(f.env.Scopes.Current().List, func(scope topology.Scope) bool { return scope.Each && meets(t, &scope) })
}

// streamOf refuses a topic unless the region holds all its keys.
func (f *Feed) streamOf(t wire.Topic) (streamName, error) {
	table := f.env.Scopes.Current()
	if table.Fenced && meets(t, &table.Change) {
		return streamName{}, fmt.Errorf("%w the scope of keys that begin with %q is being changed", gateway.ErrTryAgain, table.Change.Prefix)
	}
	for i := range table.List {
		if scope := &table.List[i]; meets(t, scope) && !scope.Regions.Has(f.home) {
			return streamName{}, fmt.Errorf("ERR keys that begin with %q are kept in %s, and can be watched only there", scope.Prefix, f.env.Map.Names(scope.Regions))
		}
	}
	return f.regionsStreamOf(t), nil
}

// regionsStreamOf returns the stream that has those of a topic's keys which the region holds.
func (f *Feed) regionsStreamOf(t wire.Topic) streamName {
	name := []byte(t.Name)
	// Only a channel's prefix has a zero, and so settles its scope. A hash tag then settles its shard.
	ofOneShard := keyspace.IsMessage(name) && strings.Contains(keyspace.Subject(t.Name), "\x00{") && len(keyspace.Tag(name)) < len(name)
	if t.Prefix && !ofOneShard {
		return streamName{role: ofPrefixes}
	}
	return streamName{ofKeys, f.gateway.ShardOf(name)}
}

func (f *Feed) checkScopes() {
	for _, l := range [...]*list.List{&f.waiting, &f.running, &f.quick} {
		eachWatch(l, func(w *Watch) bool {
			for i, t := range w.Topics {
				name, err := f.streamOf(t)
				if err == nil && name != w.names[i] {
					err = errMoved
				}
				if err != nil {
					w.end(err)
					break
				}
			}
			return true
		})
	}
}

// eachWatch visits watches until it is told to stop. Each may leave the list.
func eachWatch(l *list.List, visit func(*Watch) bool) {
	for e, n := l.Front(), l.Len(); n > 0; n-- {
		next := e.Next()
		if !visit(e.Value.(*Watch)) {
			return
		}
		e = next
	}
}

func (f *Feed) tickWatches() {
	f.checkHistory()
	begun := 0
	eachWatch(&f.waiting, func(w *Watch) bool {
		if w.begin() {
			begun++
		} else if f.env.TickDueAt > w.dueAt {
			w.end(errNotBegun)
		}
		return begun < beginTogether
	})
	eachWatch(&f.running, (*Watch).progressIfDue)
	eachWatch(&f.quick, (*Watch).progressIfDue)
}

// line returns the list that has the watch once it has begun.
func (w *Watch) line() *list.List {
	if w.Quick {
		return &w.feed.quick
	}
	return &w.feed.running
}

func (w *Watch) progressIfDue() bool {
	due := w.dueAt <= w.feed.env.Mono
	if due {
		w.progress()
	}
	return due
}

// checkHistory ends every running watch, and every interest, once writes may have been destroyed.
func (f *Feed) checkHistory() {
	if f.era != f.env.Era || f.restart != f.env.Restart {
		f.era, f.restart = f.env.Era, f.env.Restart
		for _, l := range [...]*list.List{&f.running, &f.quick} {
			eachWatch(l, func(w *Watch) bool {
				w.end(errDisaster)
				return true
			})
		}
		f.endInterests(errMissed, anyInterest)
	}
}

// begin reports whether the watch has begun or ended.
func (w *Watch) begin() bool {
	f := w.feed
	if f.checkHistory(); w.resumes != nil && (w.resumes.view.Era != f.era || w.resumes.view.Restart != f.restart) {
		w.end(errDisaster)
		return true
	}
	ready := true
	for i, name := range w.Topics {
		has, err := w.prepare(f.stream(w.names[i]), name)
		if err != nil {
			w.end(err)
			return true
		}
		ready = ready && has
	}
	if !ready || slices.ContainsFunc(w.names, func(name streamName) bool {
		through := &f.named[name].through.View
		return !f.reaches(through, w.at.View) || !f.reaches(through, w.least)
	}) {
		return false
	}
	return w.attach()
}

// prepare reports whether a stream has a topic's changes from the watch's position on.
func (w *Watch) prepare(s *stream, name wire.Topic) (bool, error) {
	from := w.at
	if w.resumes != nil {
		for r := range from.View {
			from.View[r] = max(from.View[r]-replayMargin, 0)
		}
		from.Swept = max(from.Swept-replayMargin, 0)
	}
	switch t := s.keptTopic(name, &from); {
	case !t.ready:
	case w.at.Covers(&t.since):
		return true, nil
	case w.resumes == nil: // it may begin later
		w.at.Merge(&t.since)
		w.at.View.Raise(s.home, w.at.Swept) // so that a read with the cursor finds those values expired
		return true, nil
	case t.parts[0].fetching:
	case w.at.Covers(&t.wanted):
		return false, errGap
	default:
		s.fetch(t, &from)
	}
	return false, nil
}

// missed returns the changes since the watch's position, unless they are too many, or not all known.
func (w *Watch) missed() (missed []wire.Changes, ok bool) {
	f, asked, bytes := w.feed, topics{}, 0
	for i, name := range w.Topics {
		if asked.get(name) == nil {
			asked.add(f.named[w.names[i]].index.get(name))
		}
	}
	for _, s := range w.streams {
		found, since := s.log.replay(&w.at, MaxReplayBytes, func(key string) bool { return topicOf(&asked, key, anyTopic) != nil })
		if missed = append(missed, found...); since != w.at {
			return nil, false
		}
	}
	for _, changes := range missed {
		for _, ch := range changes.List {
			bytes += eventBytes(&ch, changes.Token)
		}
	}
	return missed, bytes <= MaxReplayBytes && !slices.ContainsFunc(missed, func(c wire.Changes) bool { return c.Era != f.era })
}

// attach replays what the watch has missed, and seats it. It reports false if a new one must wait some more.
func (w *Watch) attach() bool {
	f := w.feed
	w.streams = w.streams[:0]
	for _, name := range w.names {
		if s := f.named[name]; !slices.Contains(w.streams, s) {
			w.streams = append(w.streams, s)
		}
	}
	missed, ok := w.missed()
	switch {
	case w.resumes == nil: // the region may not have served at the time that it asked, and would refuse such a token
		if w.at = w.reached(); !ok {
			return false
		}
	case !ok:
		w.end(errGap)
		return true
	}
	for i, name := range w.Topics {
		w.seats = append(w.seats, f.named[w.names[i]].index.get(name).seat(w))
	}
	w.give(Event{Token: f.cursorAt(&w.at)})
	for _, changes := range missed {
		for i := range changes.List {
			w.give(Event{&changes.List[i], changes.Token})
		}
		f.counts.Events += uint64(len(changes.List))
	}
	f.waiting.Remove(w.place)
	w.place, w.dueAt, w.movedAt = w.line().PushBack(w), f.env.Mono+w.progressEvery(), f.env.Mono
	return true
}

func (w *Watch) progressEvery() stamp.Time {
	if w.Quick { // it looks at each tick
		return 0
	}
	return cmp.Or(w.feed.ProgressEvery, progressEvery)
}

// reached returns how far all its streams have come.
func (w *Watch) reached() wire.Position {
	at := everything
	for _, s := range w.streams {
		at.Limit(&s.through)
	}
	at.Swept = max(at.Swept, w.at.Swept)
	return at
}

func (w *Watch) progress() {
	f, at := w.feed, w.reached()
	if w.stale {
		w.end(errDisaster)
		return
	}
	if at.View[f.home] > w.at.View[f.home] {
		w.movedAt = f.env.Mono
	} else if f.env.TickDueAt-w.movedAt > stalledAfter {
		w.end(errStalled)
		return
	}
	moved := w.at != at
	w.at, w.dueAt = at, f.env.Mono+w.progressEvery()
	w.line().MoveToBack(w.place)
	for i := 0; w.Quick && i < len(w.streams); i++ {
		w.streams[i].hurry()
	}
	if moved || !w.Quick {
		w.give(Event{Token: f.cursorAt(&w.at)})
	}
}

func (w *Watch) take(b *batch, ch *wire.KeyChange) {
	switch {
	case w.last == ch, w.stale, b.Replayed && w.at.Covers(&b.At):
	case b.Era != w.feed.era: // its token would get LOST
		w.stale, w.dueAt = true, 0
		w.line().MoveToFront(w.place)
	default:
		w.last = ch
		w.feed.counts.Events++
		w.give(Event{ch, b.Token})
	}
}

func (w *Watch) lacks(*topic) {
	if w.place != nil {
		w.end(errGap)
	}
}
