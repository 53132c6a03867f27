package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// Every region writes the hot and the warm keys. A round's key is written once by
// each recorder, at the same moment, and then watched until it is old.
const (
	hotKeys, warmKeys = 16, 500
	roundsWatched     = 40
	roundPrefix       = "r"
)

func sharedKey(n int) string   { return fmt.Sprint("s", n) }
func roundKey(n micros) string { return fmt.Sprint(roundPrefix, int64(n)) }

func anySharedKey() string {
	if rand.IntN(2) == 0 {
		return sharedKey(rand.IntN(hotKeys))
	}
	return sharedKey(hotKeys + rand.IntN(warmKeys))
}

// sharedKey returns one of any scope that the session uses.
func (s *session) sharedKey() string { return s.anyScope().key(anySharedKey()) }

func (s *session) someSharedKeys() (keys []string) {
	for range 2 + rand.IntN(4) {
		keys = append(keys, s.sharedKey())
	}
	return keys
}

// newKey returns a key that nobody has used. No later write can hide the loss of its value.
func (r *recorder) newKey() string { return fmt.Sprint("o", r.next(&r.calls)) }

// ownKey returns a new key of any scope that the session uses.
func (s *session) ownKey() string { return s.anyScope().key(s.newKey()) }

// task is a session that does a bit of everything, on another node each time.
type task struct {
	*session
	// A task that travels takes tokens from other regions. One that waits keeps
	// such a token however long it is refused.
	travels, waits bool
	held           []string // its own keys that it will delete
}

func (t *task) run(inbox <-chan baton) {
	for t.running() {
		// A step makes about two calls, and one in three causes two more elsewhere.
		select {
		case b := <-inbox:
			t.take(b)
		case <-time.After(t.pause(3)):
			t.step()
		}
	}
}

func (t *task) step() {
	switch n := rand.IntN(100); {
	case n < 14:
		t.read(get, t.sharedKey())
		t.follow()
	case n < 22:
		t.read(get, t.someRowKeys()...)
		t.follow()
	case n < 27:
		t.writeAtomically()
	case n < 45:
		t.read(get, t.someSharedKeys()...)
		t.follow()
	case n < 70:
		own, shared := t.ownKey(), t.sharedKey()
		t.write(set, own)
		t.write(set, shared)
		t.pass(own, shared)
		t.read(get, own, shared)
		if len(t.held) < 4 {
			t.held = append(t.held, own)
		}
	case n < 78 && len(t.held) > 0:
		key, before := t.held[0], t.hint
		t.held = t.held[1:]
		t.write(del, key)
		t.pass(key, before)
		t.read(get, key)
	case n < 82:
		// Most keys are never deleted, so that no delete can explain their misses.
		key := t.anyScope().key(sharedKey(4 * rand.IntN(hotKeys)))
		t.write(del, key)
		t.read(get, key)
	case n < 88:
		t.fill()
	case n < 94:
		t.copyLate()
	default:
		t.fanOut()
	}
}

// follow reads keys that the values just read depend on.
func (s *session) follow() {
	if len(s.heard) > 0 {
		s.read(get, s.heard...)
	}
}

// pass hands the token to a session of any recorder.
func (t *task) pass(keys ...string) {
	to := pick(t.relay.peers)
	t.handOver(baton{Token: t.token, After: t.after, Keys: keys, Resident: !t.travels && to.region == t.region, Roams: t.roams}, to)
}

func (r *recorder) handOver(b baton, to peer) {
	var delay time.Duration
	if r.Delay {
		delay = r.cluster.RTT(r.region, to.region) / 2
	}
	time.AfterFunc(delay, func() { r.relay.send(&b, to) })
}

// take joins another session's token. Most tasks let go of one that is refused, so
// that a partition does not stop them all.
func (t *task) take(b baton) {
	branch := *t.session
	branch.join(b.Token, b.After)
	if t.travels && !t.waits {
		branch.tries = 2
	}
	if branch.read(get, b.Keys...).answered() {
		t.token, t.after, t.heard = branch.token, branch.after, branch.heard
		if rand.IntN(4) == 0 {
			t.pass(b.Keys...)
		}
		t.follow()
	}
}

// fill fills a miss, which a write or a delete may have overtaken.
func (t *task) fill() {
	key := t.ownKey()
	reply := t.send(t.begin(get, key), 2, t.command("LOAD", t.name(key))...)
	if reply == nil {
		return
	}
	if rival := pick([]kind{set, del, fill}); rival != fill {
		t.write(rival, key)
	}
	c := t.begin(fill, key)
	t.change(c, append(t.command("FILL", t.name(key), value(key, c.ID, "-")), string(reply[1].Text))...)
	t.pass(key)
	t.read(get, key)
}

// copyLate sends a write again, after the one that replaced it.
func (t *task) copyLate() {
	key := pick([]string{t.ownKey(), t.sharedKey()})
	first, words := t.write(set, key)
	t.write(set, key)
	if t.now()-first.began() < idLife {
		branch := *t.session
		branch.tries = 1
		branch.send(branch.begin(resend, key), 0, words...)
	}
	t.read(get, key)
}

// fanOut reads in parallel branches while it writes, and merges them.
func (t *task) fanOut() {
	branches := []session{*t.session, *t.session}
	var work sync.WaitGroup
	for i := range branches {
		work.Go(func() { branches[i].read(get, t.sharedKey()) })
	}
	t.write(set, t.ownKey())
	work.Wait()
	keys := []string{t.hint}
	for _, b := range branches {
		t.join(b.token, b.after)
		keys = append(keys, b.heard...)
	}
	t.merge()
	t.read(get, keys...)
}

// feedPlainReader writes keys, and at once reads them by plain commands on another
// connection. It never reads itself, so its writes wait for no other region.
func (s *session) feedPlainReader(sc scope) {
	reader := s.newSession()
	reader.roams, reader.wait = s.roams, s.wait
	reader.onConnections(4, func() bool {
		key := sc.key(fmt.Sprint("p", s.region, rand.IntN(8)))
		s.write(pick([]kind{set, set, set, del}), key)
		return reader.plainStep(key)
	})
}

func (s *session) plainStep(fresh string) (answered bool) {
	if !s.read(get, fresh).answered() || !s.read(get, append(s.someSharedKeys(), fresh)...).answered() {
		return false
	}
	c, _ := s.write(set, pick([]string{s.ownKey(), s.sharedKey()}))
	return c.answered()
}

func (s *session) writeRounds(sc scope) {
	for n := s.now() / second; n*second < s.end; n = s.now()/second + 1 {
		s.sleepUntil(n * second)
		s.write(set, sc.key(roundKey(n)))
	}
}

func (r *recorder) watchRounds(sc scope) {
	watcher := r.newSession()
	watcher.tries = 1
	for ; r.running(); time.Sleep(50 * time.Millisecond) {
		var keys []string
		for n := r.now() / second; n >= 0 && len(keys) < roundsWatched; n-- {
			keys = append(keys, sc.key(roundKey(n)))
		}
		fresh := *watcher
		fresh.read(watch, keys...)
	}
}

// readBack reads every key that this recorder wrote, in three zones of each region.
func (r *recorder) readBack(writers []*session) {
	all := r.newSession()
	all.wait, all.deadline = remoteWait, r.now()+30*second
	for _, w := range writers {
		all.join(w.token, w.after)
	}
	all.merge()
	keys := slices.Sorted(maps.Keys(r.written))
	var work sync.WaitGroup
	for _, region := range r.cluster.Regions() {
		for _, nodes := range r.someZones(region) {
			s := *all
			s.nodes = nodes
			work.Go(func() {
				for chunk := range slices.Chunk(keys, 1000) {
					s.read(readBack, chunk...)
				}
			})
		}
	}
	work.Wait()
}

// someZones deals a region's zones into three sets, and returns their nodes. A zone
// that is gone for good thus needs another beside it.
func (r *recorder) someZones(region string) [][]int {
	var zones []string
	sets := make([][]int, 3)
	for _, n := range r.nodesWhere(func(n clusterfile.Node) bool { return n.Region == region }) {
		zone := r.cluster.Nodes[n].Zone
		if !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
		i := slices.Index(zones, zone) % len(sets)
		sets[i] = append(sets[i], n)
	}
	return sets[:min(len(sets), len(zones))]
}

func isRound(key string) bool {
	_, rest := splitKey(key)
	return strings.HasPrefix(rest, roundPrefix)
}
