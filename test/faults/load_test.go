package faults

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// load is the suite's own clients. Few keys and many writers make sure that
// sessions depend on one another all the time.
type load struct {
	*rig
	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
	// Anyone writes the shared and the contested keys, and deletes the contested.
	shared, contested []string
	// readable adds those that one session owns, and those of plain commands.
	readable []string
	// bookings waits for "waypoint bench", if the test runs it.
	bookings func()
}

const (
	travellersPerRegion = 4
	thinkTime           = 12 * time.Millisecond
)

// startLoad returns once the clients have been at work for a second.
func (r *rig) startLoad() *load {
	l := &load{rig: r, shared: names("shared", 24), contested: names("contested", 8)}
	l.ctx, l.cancel = context.WithCancel(r.t.Context())
	l.readable = slices.Concat(l.shared, l.contested)
	for _, region := range r.file.Regions() {
		l.readable = slices.Concat(l.readable, ownedKeys(region), plainKeys(region))
	}
	for _, region := range r.file.Regions() {
		nodes := r.nodesIn(region)
		for range travellersPerRegion {
			l.repeat(func() { l.travel(r.session(nodes...)) })
		}
		owner := r.session(nodes...)
		l.repeat(func() { l.own(owner) })
		for range 2 {
			l.repeat(func() { l.usePlain(pick(nodes)) })
		}
		l.repeat(func() { l.probe(nodes) })
	}
	r.t.Cleanup(l.stop)
	time.Sleep(time.Second)
	return l
}

func ownedKeys(region string) []string { return names("owned:"+region, 8) }
func plainKeys(region string) []string { return names("plain:"+region, 3) }

func (l *load) repeat(work func()) {
	l.wg.Go(func() {
		for l.think() {
			work()
		}
	})
}

func (l *load) think() bool {
	time.Sleep(rand.N(2 * thinkTime))
	return l.ctx.Err() == nil
}

func (l *load) stop() {
	l.cancel()
	l.wg.Wait()
}

func some(keys []string) []string {
	chosen := []string{pick(keys)}
	for rand.IntN(5) < 3 {
		chosen = append(chosen, pick(keys))
	}
	return chosen
}

func setOrDelete() history.Kind {
	return pick([]history.Kind{history.Set, history.Set, history.Delete})
}

// travel is a booking: 8 to 15 hops, some in parallel. One in three changes
// region straight after a write, and reads that back first. It also writes a key
// of its own, which nothing overwrites, so that its loss would show.
func (l *load) travel(s *session) {
	s.tries = 3
	own := l.unique("booking:")
	keys := append(some(l.readable), own)
	hops := 8 + rand.IntN(8)
	moveAt := rand.IntN(3 * hops)
	for hop, ok := 0, true; hop < hops && ok && l.think(); hop++ {
		switch dice := rand.IntN(20); {
		case hop == moveAt:
			if ok = s.write(history.Set, own); ok {
				s.move(pick(l.file.Regions()))
				ok = s.read(keys...) != nil
			}
		case dice == 0:
			branch := s.on(s.nodes...)
			var wg sync.WaitGroup
			wg.Go(func() { branch.write(history.Set, pick(l.shared)) })
			ok = s.write(history.Set, own)
			wg.Wait()
			s.join(branch)
		case dice < 3:
			key := pick(l.shared)
			keys, ok = append(keys, key), s.write(history.Set, key)
		case dice == 3:
			key := pick(l.contested)
			keys, ok = append(keys, key), s.write(setOrDelete(), key)
		case dice == 4:
			ok = s.write(history.Set, own)
		case dice < 10:
			ok = s.read(some(keys)...) != nil
		default:
			more := some(l.readable)
			keys, ok = append(keys, more...), s.read(more...) != nil
		}
	}
}

// own is a step of a session that lasts the whole test, and alone writes its
// keys. Their writes are thus in one order, which makes every miss checkable.
func (l *load) own(s *session) {
	s.tries = 3
	if s.write(setOrDelete(), pick(ownedKeys(s.home))) && l.think() {
		s.read(some(l.readable)...)
	}
}

// usePlain is one connection's plain commands, among writes that carry a token.
// Most connections keep to their region's keys, where freshness is checkable.
func (l *load) usePlain(n node) {
	c, err := l.pool.Dial(n.Addr, dialWait)
	if err != nil {
		return
	}
	defer c.Close()
	s, keys := l.session(n), plainKeys(n.Region)
	s.plain, s.tries = c, 1
	readable := keys
	if rand.IntN(4) == 0 {
		readable, keys = l.readable, l.contested
	}
	for i := 0; i < 20 && s.last.outcome == "" && l.think(); i++ {
		switch rand.IntN(6) {
		case 0:
			s.write(setOrDelete(), pick(keys))
		case 1:
			other, key := l.session(l.nodesIn(n.Region)...), pick(keys)
			other.tries = 3
			other.write(history.Set, key)
			s.read(key)
		case 2:
			s.pipeline(some(keys), some(readable))
		default:
			s.read(some(readable)...)
		}
	}
}

// pipeline sends plain SETs and then plain GETs without waiting, as a server
// takes such runs by other paths than single commands.
func (s *session) pipeline(set, get []string) {
	var changes []change
	var commands [][]string
	for _, key := range set {
		changes = append(changes, s.prepare(history.Set, key))
		commands = append(commands, changes[len(changes)-1].words)
	}
	for _, key := range get {
		commands = append(commands, []string{"GET", key})
	}
	n, began := s.nodes[0], s.r.now()
	s.last.node, s.last.region = n.Name, n.Region
	err := s.plain.Send(dialWait, commands...)
	for i := range commands {
		var reply resp.Value
		if err == nil {
			reply, err = s.plain.Replies.Read()
		}
		result := outcome(reply, err)
		if s.last.outcome = cmp.Or(s.last.outcome, result); i < len(set) {
			changes[i].op.Acknowledged = result == ""
			s.note(changes[i].op, nil)
		} else if result == "" {
			s.noteRead(began, commands[i][1:], reply)
		}
	}
}

// sighting says how long a write stayed hidden from new sessions on a node.
type sighting struct {
	// span runs from the acknowledgement to the start of the last read that missed.
	span
	writer, reader node
}

// probe writes after reading, so that the write has dependencies in every
// region, and has one node of each region watch for it.
func (l *load) probe(nodes []node) {
	time.Sleep(200 * time.Millisecond)
	writer, key := pick(nodes), l.unique("probe:")
	s := l.session(writer)
	if s.tries = 1; s.read(l.shared...) == nil || !s.write(history.Set, key) {
		return
	}
	acknowledged := l.now()
	for _, region := range l.file.Regions() {
		l.wg.Go(func() {
			seen := sighting{span{acknowledged, acknowledged}, writer, pick(l.nodesIn(region))}
			for pause := 20 * time.Millisecond; l.running(seen.span) <= visibleLimit && l.ctx.Err() == nil; pause = min(2*pause, 200*time.Millisecond) {
				time.Sleep(pause)
				began, watcher := l.now(), l.session(seen.reader)
				watcher.tries = 1
				if got := watcher.read(key); got != nil && got[0] != history.Miss {
					break
				}
				seen.to = began
			}
			l.recording.Lock()
			defer l.recording.Unlock()
			l.sightings = append(l.sightings, seen)
		})
	}
}
