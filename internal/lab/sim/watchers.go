package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A keyWatcher keeps a copy of each of its keys. It reads a key once after each event, in any region, and with
// no more than the event's token. So a change that it misses, or a token that falls short, leaves an old copy.
//
//   - At each progress, its copies are judged as reads by the sessions that the cursor covers.
//   - In the end they must be what the cluster has, and each key's last event must say whether that is a value.

// sweptWithin is how long after a deadline its event may come.
const sweptWithin = 600 * ms

type keyWatcher struct {
	w      *world
	topics []wire.Topic
	keys   []int
	// moves is the chance, in percent, that it goes to another node after a progress.
	moves int
	// stays keeps it in its region, and quick is as in a feed.Watch.
	stays, quick bool

	at    *machine
	node  *node.Node
	watch *feed.Watch
	// cursor is empty until a new watch has begun, which was at beganAt. HeardAt is when the cursor last changed.
	cursor           string
	beganAt, heardAt stamp.Time
	copies           map[int]*copyOfKey
	// covered is how many of the world's sessions it is done with.
	covered int
}

// copyOfKey is replaced at each event.
type copyOfKey struct {
	// token is what the key is read with, and event is nil if it has had none since the watch began.
	token string
	event *wire.KeyChange
	// regions were the cluster's when it was given that token.
	regions uint8
	read    *call
}

// watching is the world's part.
type watching struct {
	listening
	watchers []*keyWatcher
	// sessions are some of those that clients have had.
	sessions []session
}

func (w *world) startWatchers() {
	if !w.opts.Watches {
		return
	}
	for range 1 + w.IntN(3) {
		var topics []wire.Topic
		if name := string(pick(w.dice, w.keys...).name); w.percent(50) {
			topics = []wire.Topic{{Name: name[:pick(w.dice, 0, 1, w.IntN(len(name)+1))], Prefix: true}}
		} else {
			for _, k := range w.Perm(len(w.keys))[:1+w.IntN(len(w.keys))] {
				topics = append(topics, wire.Topic{Name: string(w.keys[k].name)})
			}
		}
		wa := w.addWatcher(pick(w.dice, w.machines...), topics)
		wa.moves, wa.quick = pick(w.dice, 0, 3, 20), len(topics) <= 16 && w.percent(50)
		w.after(pick(w.dice, 0, w.between(0, w.length)), wa.move)
	}
}

// addWatcher returns one that has yet to ask.
func (w *world) addWatcher(m *machine, topics []wire.Topic) *keyWatcher {
	wa := &keyWatcher{w: w, topics: topics, at: m}
	for k := range w.keys {
		if wa.wants(string(w.keys[k].name)) {
			wa.keys = append(wa.keys, k)
		}
	}
	w.watchers = append(w.watchers, wa)
	wa.checkNode()
	return wa
}

func (wa *keyWatcher) wants(key string) bool {
	return slices.ContainsFunc(wa.topics, func(t wire.Topic) bool { return key == t.Name || t.Prefix && strings.HasPrefix(key, t.Name) })
}

// noteSession keeps a session that has just been answered.
func (w *world) noteSession(s *session) {
	if len(w.watchers) > 0 && !w.healed {
		w.sessions = append(w.sessions, *s)
	}
}

func (wa *keyWatcher) String() string {
	return fmt.Sprintf("watcher %d of k%v at %v", slices.Index(wa.w.watchers, wa), wa.keys, wa.at)
}

// beside returns a machine of m's region, unless that has been retired.
func (w *world) beside(m *machine) *machine {
	if m.region >= len(w.regions) {
		return pick(w.dice, w.machines...)
	}
	return pick(w.dice, w.regions[m.region]...)
}

// checkNode leaves a node that has died or stands still.
func (wa *keyWatcher) checkNode() {
	if wa.watch != nil && (wa.at.node != wa.node || wa.at.paused && wa.w.percent(50)) {
		wa.move()
	}
	wa.w.after(wa.w.between(10*ms, 100*ms), wa.checkNode)
}

// leave ends the watch, if there is one.
func (wa *keyWatcher) leave() {
	m, old := wa.at, wa.watch
	if wa.watch = nil; old != nil && m.node == wa.node {
		m.whenRunning(func() {
			m.enter()
			m.node.Feed().Unwatch(old)
			m.leave()
		})
	}
}

// move resumes it at some node, after a while.
func (wa *keyWatcher) move() {
	w := wa.w
	wa.leave()
	if wa.at = w.beside(wa.at); !wa.stays && w.percent(10) {
		wa.at = pick(w.dice, w.machines...)
	}
	w.after(pick(w.dice, 100, w.spread(ms, 150*ms)), wa.ask)
}

func (wa *keyWatcher) ask() {
	w, m, watch := wa.w, wa.at, &feed.Watch{Topics: wa.topics, Quick: wa.quick}
	if !m.running() {
		wa.move()
		return
	}
	if wa.cursor != "" {
		watch.From = []byte(wa.cursor)
	}
	watch.Ready = func() { w.after(w.between(0, 200), func() { wa.take(watch) }) }
	wa.watch, wa.node = watch, m.node
	w.logf("%v asks, resuming %t", wa, watch.From != nil)
	m.enter()
	m.node.Feed().ProgressEvery = 10 * ms
	m.node.Feed().Watch(watch)
	m.leave()
}

func (wa *keyWatcher) take(watch *feed.Watch) {
	w := wa.w
	if wa.watch != watch || wa.at.node != wa.node {
		return
	}
	events, err := watch.Take(nil)
	for _, e := range events {
		if e.KeyChange != nil {
			wa.onChange(e)
			continue
		}
		if watch.From != nil {
			w.count("watches resumed")
			watch.From = nil
		}
		changed := wa.cursor != e.Token
		if wa.onProgress(e.Token); changed && !w.healed && w.percent(wa.moves) {
			wa.move() // and so misses the rest
			return
		}
	}
	if err == nil {
		return
	}
	w.logf("%v ends: %v", wa, err)
	switch {
	case errors.Is(err, feed.ErrReset), errors.Is(err, gateway.ErrBadToken) && w.doomed != 0:
		w.count("watches reset")
		wa.cursor, wa.copies = "", nil
	case errors.Is(err, gateway.ErrTryAgain):
		w.count("watches refused: TRYAGAIN")
	case w.opts.Scopes && strings.Contains(err.Error(), "can be watched only there"):
		w.count("watches refused: out of scope")
		if wa.cursor, wa.copies, wa.watch = "", nil, nil; w.healed {
			wa.keys = nil
			return
		}
		wa.at = pick(w.dice, w.machines...)
	default:
		w.failf("wrong error: %v: %v", wa, err)
	}
	wa.move()
}

func (wa *keyWatcher) onChange(e feed.Event) {
	w := wa.w
	k := slices.IndexFunc(w.keys, func(k key) bool { return string(k.name) == e.Key })
	if !wa.wants(e.Key) || wa.cursor == "" {
		w.failf("event out of turn: %v got %s of %q", wa, e.Kind, e.Key)
	}
	if k < 0 { // a filler's or a decider's
		return
	}
	w.count("events: " + e.Kind.String())
	w.logf("%v hears %s of k%d", wa, e.Kind, k)
	wa.copies[k] = &copyOfKey{token: e.Token, event: e.KeyChange, regions: 1<<len(w.regions) - 1}
	wa.refresh(k)
}

func (wa *keyWatcher) onProgress(cursor string) {
	w := wa.w
	if wa.cursor == "" {
		w.count("watches begun")
		wa.copies, wa.beganAt = map[int]*copyOfKey{}, w.now
		for _, k := range wa.keys {
			wa.copies[k] = &copyOfKey{token: cursor, regions: 1<<len(w.regions) - 1}
			wa.refresh(k)
		}
	}
	if wa.cursor == cursor {
		return
	}
	wa.cursor, wa.heardAt = cursor, w.now
	at, err := token.Parse([]byte(cursor))
	if err != nil {
		w.failf("bad cursor: %v: %v", wa, err)
	}
	if w.tracing() {
		w.logf("%v is at %s", wa, w.describeToken(&at))
	}
	// A disaster ends the watch, but its news may be on the way.
	for ; wa.covered < len(w.sessions) && w.doomed == 0 && w.lostRegion == 0; wa.covered++ {
		s := w.sessions[wa.covered]
		if t, _ := token.Parse([]byte(s.token)); at.Cut.Covers(new(t.Past())) {
			wa.serve(s)
		} else if len(w.sessions)-wa.covered < 30 {
			break
		}
	}
	for i := max(len(w.sessions)-3, 0); i < len(w.sessions) && w.doomed == 0 && w.lostRegion == 0; i++ {
		wa.serveSnapshot(&at, w.sessions[i])
	}
}

// serveSnapshot answers a session from all the copies that the Go client's rules let it have.
func (wa *keyWatcher) serveSnapshot(cursor *token.Token, s session) {
	w, served := wa.w, &call{m: wa.at, session: s}
	past, _ := token.Parse([]byte(s.token))
	for _, k := range wa.keys {
		read := wa.copies[k].read
		if read != nil && !w.mayHaveEnded(read, 0) && cursor.Vouches(&read.op.Token) && cursor.Serves(&past, keyspace.Hash(w.keys[k].name)) {
			served.number, served.keys, served.got = read.number, append(served.keys, k), append(served.got, read.got...)
			served.op.Results = append(served.op.Results, read.op.Results...)
		}
	}
	if len(served.keys) > 0 {
		w.count("snapshots of copies checked")
		w.logf("%v serves w%v of k%v", wa, served.got, served.keys)
		w.check(served, oracle.Set{})
	}
}

// refresh reads a key, again and again until that succeeds.
func (wa *keyWatcher) refresh(k int) {
	w, kept := wa.w, wa.copies[k]
	c := &call{m: pick(w.dice, w.machines...), keys: []int{k}, session: newSession(), repeat: true, ofWatcher: true}
	if c.session.token, c.session.visited, c.session.began = kept.token, kept.regions, wa.beganAt; w.percent(30) {
		c.m = w.beside(wa.at)
	}
	c.then = func(*call) {
		if c.op.Err == nil && kept.read == nil {
			kept.read = c
		}
	}
	w.send(c, w.between(0, 100))
	w.after(w.spread(20*ms, 120*ms), func() {
		if wa.copies[k] == kept && kept.read == nil {
			wa.refresh(k)
		}
	})
}

// serve answers a session from the copies, as a cache in its process would.
func (wa *keyWatcher) serve(s session) {
	w := wa.w
	for _, k := range wa.keys {
		read := wa.copies[k].read
		if read == nil || w.mayHaveEnded(read, 0) {
			continue
		}
		served := &call{number: read.number, m: wa.at, keys: read.keys, got: read.got, session: s}
		served.op.Results = read.op.Results
		w.count("watchers' copies checked")
		w.logf("%v serves w%v of k%d, from op%d", wa, read.got, k, read.number)
		w.check(served, oracle.Set{})
	}
}

// mayHaveEnded reports whether a value that was read is past its deadline, by at least so much.
func (w *world) mayHaveEnded(read *call, by stamp.Time) bool {
	expires := read.op.Results[0].Expires
	return read.got[0] != oracle.Miss && expires != 0 && expires+by <= w.moment().Clock
}

// judgeWatchers is for a cluster whose replicas agree.
func (w *world) judgeWatchers() {
	if len(w.watchers)+len(w.audiences) > 0 {
		w.awaitSpread(w.now + convergeWithin) // of the last writes
	}
	for _, wa := range w.watchers {
		w.awaitCopies(wa.disagreement)
		w.count("watchers judged")
		wa.judgeBesideEviction()
	}
	for _, a := range w.audiences {
		w.awaitCopies(a.disagreement)
	}
}

// judgeBesideEviction is for copies that no final read can be compared with, since a replica may have
// dropped any value. Each is judged as a final read, which owes every acknowledged write.
func (wa *keyWatcher) judgeBesideEviction() {
	w := wa.w
	for i := 0; w.history.Evicting && i < len(wa.keys); i++ {
		if read := wa.copies[wa.keys[i]].read; read != nil && !w.mayHaveEnded(read, 0) {
			served := &call{number: read.number, m: wa.at, keys: read.keys, got: read.got, session: newSession(), final: true, start: w.now}
			served.op.Results = read.op.Results
			w.count("copies judged beside eviction")
			w.check(served, w.owed(served))
		}
	}
}

// awaitCopies is for when nothing is written any more, so that a change that was missed stays missed.
func (w *world) awaitCopies(disagreement func(from stamp.Time) error) {
	for from := w.now; ; w.runFor(100 * ms) {
		if fault := disagreement(from); fault == nil {
			return
		} else if w.now > from+recoverWithin/2 {
			w.failf("%v", fault)
		}
	}
}

// compareCopy judges the read that somebody keeps by a final one.
func (w *world) compareCopy(keeper fmt.Stringer, kept, now *call) error {
	got, missing := kept.got[0], now.got[0] == oracle.Miss
	switch {
	case w.history.Evicting && (missing || got == oracle.Miss):
	case missing && w.mayHaveEnded(kept, 0) && !w.mayHaveEnded(kept, sweptWithin):
		return fmt.Errorf("expiry missed: %v has w%d of k%d", keeper, got, kept.keys[0])
	case got != now.got[0] || kept.op.Results[0].Expires != now.op.Results[0].Expires:
		return fmt.Errorf("change missed: %v has w%d of k%d from op%d, but %v got w%v", keeper, got, kept.keys[0], kept.number, now, now.got)
	}
	return nil
}

func (wa *keyWatcher) disagreement(from stamp.Time) error {
	w := wa.w
	for _, k := range wa.keys {
		now := &call{m: wa.at, keys: []int{k}, session: newSession()}
		w.finalCall(now)
		kept := wa.copies[k]
		if kept == nil || kept.read == nil || wa.heardAt < from || now.op.Err != nil {
			return fmt.Errorf("stuck: %v has no progress, or no copy of k%d", wa, k)
		}
		if err := w.compareCopy(wa, kept.read, now); err != nil {
			return err
		}
		if missing := now.got[0] == oracle.Miss; kept.event != nil && missing != (kept.event.Kind != wire.ChangeSet) && !w.history.Evicting {
			return fmt.Errorf("wrong last event: %v heard %s, but %v got w%v", wa, kept.event.Kind, now, now.got)
		}
	}
	return nil
}
