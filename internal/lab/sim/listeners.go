package sim

import (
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

// Stock clients, which publish, subscribe and track keys with no tokens. Publishers take up the clients' sessions.
//
//   - A message comes once, in its publisher's order, and with none missing while its subscription lasts.
//   - A plain read after it, at any node of the region, is judged as one by its publisher.
//   - In the end, a tracked key that has had no invalidation since it was read must be as it was read.

// channels are in different shards. The last has no hash tag, and so goes by the hubs.
var channels = []keyspace.Channel{{Name: "c0"}, {Name: "c1"}, {Name: "c2", Sharded: true}, {Name: "d{}"}}

// listening is the world's part.
type listening struct {
	audiences  []*audience
	publishers []*publisher
	published  map[string]*published
}

// publisher is one connection, until a write of its fails.
type publisher struct {
	id      int
	at      *machine
	session session
	sent    []*published
	// padding follows the text of each message.
	padding string
}

type published struct {
	by      *publisher
	number  int
	channel keyspace.Channel
	session session
	sentAt  stamp.Time
	acked   bool
}

func (p *published) String() string {
	return fmt.Sprintf("message %d of publisher %d, to %s", p.number, p.by.id, p.channel.Name)
}

// audience is what one node's clients listen to.
type audience struct {
	w    *world
	at   *machine
	node *node.Node

	subscriptions []*subscription
	tracked       []*trackedKey
	heard         map[*published]bool
	ends          map[wire.KeyChange]bool
}

type subscription struct {
	interest *feed.Interest
	topic    wire.Topic
	// begunAt is Never unless it lasts.
	begunAt stamp.Time
}

type trackedKey struct {
	key int
	// byPrefix says that it is tracked as with BCAST, and read at any node of the region once that has begun.
	byPrefix, begun bool
	// interest is nil after an invalidation by its name, and read until there is a copy. Invalidations counts those.
	invalidations int
	interest      *feed.Interest
	read          *call
	// far says that its region did not hold it, so that every read was invalidated. It is then given up.
	far bool
}

func (w *world) startListeners() {
	if !w.opts.Watches {
		return
	}
	for _, i := range w.Perm(len(w.machines))[:1+w.IntN(2)] {
		var topics []wire.Topic
		for _, c := range channels {
			if w.percent(70) {
				topics = append(topics, wire.Topic{Name: c.Prefix(), Prefix: true})
			}
		}
		if w.percent(30) {
			topics = append(topics, wire.Topic{Name: keyspace.MessagePrefix + "c", Prefix: true}, wire.Topic{Prefix: true, Ends: true})
		}
		w.addAudience(w.machines[i], topics, w.Perm(len(w.keys))[:w.IntN(len(w.keys)+1)])
	}
	for range 1 + w.IntN(2) {
		w.after(w.between(0, 50*ms), w.addPublisher(pick(w.dice, w.machines...)).keepPublishing(w))
	}
}

func (w *world) addAudience(m *machine, topics []wire.Topic, keys []int) *audience {
	a := &audience{w: w, at: m}
	for _, topic := range topics {
		a.subscriptions = append(a.subscriptions, &subscription{topic: topic})
	}
	for _, k := range keys {
		a.tracked = append(a.tracked, &trackedKey{key: k, byPrefix: w.opts.Watches && w.percent(40)})
	}
	w.audiences = append(w.audiences, a)
	a.keepListening()
	return a
}

func (w *world) addPublisher(m *machine) *publisher {
	p := &publisher{id: len(w.publishers), at: m, session: newSession()}
	if w.publishers = append(w.publishers, p); w.published == nil {
		w.published = map[string]*published{}
	}
	return p
}

func (p *publisher) keepPublishing(w *world) func() {
	return func() {
		if w.healed {
			return
		}
		if n := len(w.sessions); n > 0 && w.percent(50) {
			p.session.merge(&w.sessions[n-1-w.IntN(min(n, 4))])
		}
		to := []keyspace.Channel{pick(w.dice, channels...)}
		for w.percent(25) {
			to = append(to, pick(w.dice, channels...))
		}
		p.publish(w, to, func(acked bool) {
			next := p
			if !acked {
				next = w.addPublisher(pick(w.dice, w.machines...))
			}
			w.after(pick(w.dice, 0, 0, w.spread(ms, 150*ms), w.spread(20*ms, 150*ms)), next.keepPublishing(w))
		})
	}
}

// publish writes a message to each of some channels, as one atomic write if they are several.
func (p *publisher) publish(w *world, to []keyspace.Channel, then func(acked bool)) {
	op := &gateway.Op{Kind: gateway.Atomic, Plain: true}
	var err error
	if op.Token, err = token.Parse([]byte(p.session.token)); err != nil || !p.at.running() {
		w.after(10*ms, func() { then(false) })
		return
	}
	first := len(p.sent)
	for _, channel := range to {
		m := &published{by: p, number: len(p.sent), channel: channel, session: p.session, sentAt: w.now}
		key := channel.Key(uint64(p.id), uint64(m.number))
		p.sent, w.published[string(key)] = append(p.sent, m), m
		op.Changes = append(op.Changes, gateway.Change{Key: key, Value: []byte(m.String() + p.padding), TTL: feed.MessageLife})
		w.logf("%v is sent at %v", m, p.at)
	}
	if only := op.Changes[0]; len(to) == 1 {
		op.Kind, op.Keys, op.Value, op.TTL, op.Changes = gateway.Set, [][]byte{only.Key}, only.Value, only.TTL, nil
	}
	answered, at := false, p.at.node
	end := func(acked bool) {
		if !answered {
			answered = true
			for _, m := range p.sent[first:] {
				m.acked = acked
			}
			p.session.token = op.Token.String()
			then(acked)
		}
	}
	op.Done = func(*gateway.Op) { w.after(50, func() { end(op.Err == nil && p.at.node == at) }) }
	w.after(second, func() { end(false) })
	p.at.enter()
	at.Submit(op)
	p.at.leave()
}

func (a *audience) String() string { return fmt.Sprintf("the audience at %v", a.at) }

// keepListening begins whatever has ended, as clients that connect again would.
func (a *audience) keepListening() {
	w := a.w
	w.after(w.between(ms, 60*ms), a.keepListening)
	if a.node != a.at.node {
		a.node, a.heard, a.ends = a.at.node, map[*published]bool{}, map[wire.KeyChange]bool{}
		for _, s := range a.subscriptions {
			s.interest, s.begunAt = nil, stamp.Never
		}
		for _, t := range a.tracked {
			t.interest, t.read, t.begun = nil, nil, false
		}
	}
	if !a.at.running() {
		return
	}
	for _, s := range a.subscriptions {
		if s.interest == nil {
			s.interest = &feed.Interest{Topic: s.topic, Partial: true, Tag: s}
			a.listen(s.interest)
		}
	}
	for _, t := range a.tracked {
		if t.read == nil && !t.far {
			a.track(t)
		}
	}
}

func (a *audience) listen(interests ...*feed.Interest) (reads token.Token) {
	at := a.node
	a.at.enter()
	at.Feed().NewsReady = func() { a.w.after(a.w.between(0, 200), func() { a.take(at) }) }
	reads = at.Feed().Listen(interests)
	a.at.leave()
	return reads
}

// track reads a key, as a server does for a connection that tracks.
func (a *audience) track(t *trackedKey) {
	w := a.w
	if a.node != a.at.node { // an ambush
		return
	}
	var fresh []*feed.Interest
	if t.interest == nil {
		t.interest = &feed.Interest{Topic: wire.Topic{Name: string(w.keys[t.key].name), Prefix: t.byPrefix}, Tag: t}
		fresh = append(fresh, t.interest)
	}
	in, invalidations, reads := t.interest, t.invalidations, a.listen(fresh...)
	c := &call{m: a.at, op: gateway.Op{Plain: true}, keys: []int{t.key}, session: newSession(), repeat: true, ofWatcher: true}
	switch {
	case t.byPrefix && (!t.begun || a.at.region >= len(w.regions)):
		return
	case t.byPrefix:
		c.m = w.beside(a.at)
	case reads.Cluster != 0:
		c.session.token, c.session.visited, c.session.began = reads.String(), 1<<len(w.regions)-1, w.now
	}
	c.then = func(*call) {
		if c.op.Err == nil && t.interest == in && t.invalidations == invalidations && t.read == nil {
			t.read = c
		}
	}
	w.send(c, 0)
}

func (a *audience) take(from *node.Node) {
	if a.node != from || a.at.node != from {
		return
	}
	for _, n := range from.Feed().TakeNews(nil) {
		if n.Interest == nil {
			a.hear(n.KeyChange)
			continue
		}
		switch of := n.Interest.Tag.(type) {
		case *subscription:
			if of.begunAt = a.w.now; n.Err != nil {
				a.w.count("subscriptions ended")
				a.w.logf("%v loses %q: %v", a, of.topic.Name, n.Err)
				of.interest, of.begunAt = nil, stamp.Never
			}
		case *trackedKey:
			if of.interest == n.Interest {
				a.invalidate(of, &n)
			}
		}
	}
}

func (a *audience) invalidate(t *trackedKey, n *feed.News) {
	a.w.count("invalidations")
	a.w.logf("%v invalidates k%d: %v", a, t.key, n.Err)
	t.read, t.invalidations, t.begun = nil, t.invalidations+1, n.Err == nil && t.byPrefix
	if t.far = n.Err != nil && strings.Contains(n.Err.Error(), "can be watched only there"); !t.begun {
		t.interest = nil
		a.node.Feed().Drop(n.Interest)
	} else if a.at.running() {
		a.track(t)
	}
}

func (a *audience) hear(change *wire.KeyChange) {
	w := a.w
	m := w.published[change.Key]
	if m == nil {
		if change.Kind == wire.ChangeSet || a.ends[*change] {
			w.failf("wrong end of a key: %v heard %s of %q, perhaps again", a, change.Kind, change.Key)
		}
		w.count("ends of keys announced")
		a.ends[*change] = true
		return
	}
	w.count("messages heard")
	w.logf("%v hears %v", a, m)
	if a.heard[m] || change.Message != m.String()+m.by.padding {
		w.failf("message repeated or changed: %v heard %.50q for %v", a, change.Message, m)
	}
	a.heard[m] = true
	if !w.messagesAreSafe() {
		return
	}
	for _, other := range m.by.sent {
		if other.number < m.number && a.lacks(other) {
			w.failf("message missed: %v heard %v, and not %v", a, m, other)
		} else if other.number > m.number && a.heard[other] && a.isOwed(m) {
			w.failf("messages out of order: %v heard %v after %v", a, m, other)
		}
	}
	a.readAfter(m)
}

// messagesAreSafe is false after a disaster. That ends every subscription, but its news may be on the way.
func (w *world) messagesAreSafe() bool { return w.doomed == 0 && w.lostRegion == 0 }

func (a *audience) isOwed(m *published) bool {
	return slices.ContainsFunc(a.subscriptions, func(s *subscription) bool {
		return s.begunAt < m.sentAt && !s.topic.Ends && strings.HasPrefix(m.channel.Prefix(), s.topic.Name)
	})
}

func (a *audience) lacks(m *published) bool { return m.acked && !a.heard[m] && a.isOwed(m) }

// readAfter has each node of the region read a key that this holds.
func (a *audience) readAfter(m *published) {
	w := a.w
	for i := 0; a.at.region < len(w.regions) && i < len(w.regions[a.at.region]); i++ {
		c := &call{m: w.regions[a.at.region][i], op: gateway.Op{Plain: true}, keys: []int{w.IntN(len(w.keys))}, session: newSession(), repeat: true}
		c.then = func(*call) {
			if c.op.Err == nil && !c.op.Far && w.messagesAreSafe() && !w.opts.Scopes {
				served := &call{number: c.number, m: c.m, keys: c.keys, got: c.got, session: m.session}
				served.op.Results = c.op.Results
				w.count("reads after messages checked")
				w.logf("op%d follows %v", c.number, m)
				w.check(served, oracle.Set{})
			}
		}
		w.send(c, w.between(0, 100))
	}
}

// disagreement is for a cluster whose replicas agree.
func (a *audience) disagreement(stamp.Time) error {
	w := a.w
	if !slices.Contains(w.machines, a.at) { // its region has been retired
		return nil
	}
	for _, p := range w.publishers {
		if i := slices.IndexFunc(p.sent, a.lacks); i >= 0 && w.messagesAreSafe() {
			return fmt.Errorf("message missed: %v has not heard %v", a, p.sent[i])
		}
	}
	if slices.ContainsFunc(a.subscriptions, func(s *subscription) bool { return s.begunAt == stamp.Never }) {
		return fmt.Errorf("stuck: %v cannot subscribe", a)
	}
	for _, t := range a.tracked {
		now := &call{m: a.at, keys: []int{t.key}, session: newSession()}
		if w.finalCall(now); t.far {
			continue
		}
		if t.read == nil || now.op.Err != nil {
			return fmt.Errorf("stuck: %v has no copy of k%d", a, t.key)
		}
		if err := w.compareCopy(a, t.read, now); err != nil {
			return err
		}
	}
	return nil
}
