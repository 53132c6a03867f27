package server

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/glob"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// SUBSCRIBE and its kin, and PUBSUB.

type subscriptionKind uint8

const (
	plainChannel subscriptionKind = iota
	pattern
	shardedChannel
	subscriptionKinds
)

// letter begins the names of its commands and pushes.
func (k subscriptionKind) letter() string { return [subscriptionKinds]string{"", "p", "s"}[k] }

// These begin the channels that tell of deletes and expiries, which nobody publishes to.
const (
	keyNews  = "__key"
	keySpace = "__keyspace@0__:"
	keyEvent = "__keyevent@0__:"
)

// subscription is a channel or a pattern, with the connections that have been told that they hear it.
type subscription struct {
	kind    subscriptionKind
	name    string
	matches func([]byte) bool
	// ofKeys says that it tells of deletes and expiries.
	ofKeys bool
	ears   []*ear
}

// membership is a connection's in a subscription, which is nil until it has been answered.
type membership struct {
	interest     *interest
	subscription *subscription
	place        int
}

// joining is one name of a SUBSCRIBE.
type joining struct {
	*subscription
	interest *interest
}

func (s *subscription) appendMessage(dst []byte, v resp.Version, channel, text string) []byte {
	dst = resp.AppendBulk(v.AppendPush(dst, 3+bit(s.kind == pattern)), s.kind.letter()+"message")
	if s.kind == pattern {
		dst = resp.AppendBulk(dst, s.name)
	}
	return resp.AppendBulk(resp.AppendBulk(dst, channel), text)
}

// literalStart returns what every name that the subscription matches begins with.
func (s *subscription) literalStart() string {
	if i := strings.IndexAny(s.name, `*?[\`); i >= 0 && s.kind == pattern {
		return s.name[:i]
	}
	return s.name
}

func (s *subscription) topic() wire.Topic {
	start := s.literalStart()
	switch {
	case s.ofKeys:
		prefix, ofSome := strings.CutPrefix(start, keySpace)
		return wire.Topic{Name: prefix[:len(prefix)*bit(ofSome)], Prefix: true, Ends: true}
	case s.kind == pattern:
		start, _, _ = strings.Cut(start, "\x00") // so that it cannot pass for a whole channel's
		return wire.Topic{Name: keyspace.MessagePrefix + start, Prefix: true}
	}
	return wire.Topic{Name: keyspace.Channel{Name: s.name, Sharded: s.kind == shardedChannel}.Prefix(), Prefix: true}
}

func (c *conn) newSubscription(kind subscriptionKind, name []byte) (s *subscription, err error) {
	s = &subscription{kind: kind, name: string(name)}
	if err := keycmd.CheckChannel(name); err != nil {
		return nil, err
	}
	start := s.literalStart()
	s.ofKeys = kind != shardedChannel && (strings.HasPrefix(start, keySpace[:10]) || strings.HasPrefix(start, keyEvent[:10]) || kind == pattern && start == keyNews)
	if kind == pattern {
		s.matches, err = glob.Compile(name)
		return s, err
	}
	if s.ofKeys { // each event is checked against the grants
		return s, nil
	}
	if c.foreign(name) {
		m := c.host.Map()
		return nil, fmt.Errorf("ERR the channel %s is kept in %s, and can be heard only there", quote(name), m.Names(m.Scopes.Of(name)))
	}
	return s, authorizeUse(c.user.Load(), [][]byte{name}, true, false)
}

// subscribe makes a handler. Its replies wait for answerJoining, so that a pipeline of them waits only once.
func subscribe(kind subscriptionKind) handler {
	return func(c *conn, args [][]byte) error {
		e, a := c.listening(), &c.server.audience
		if most := [subscriptionKinds]int{maxChannels, maxPatterns, maxChannels}[kind]; len(e.subscriptions[kind])+len(args[1:]) > most {
			return fmt.Errorf("ERR a connection can have up to %d subscriptions of this kind", most)
		}
		var all []*subscription
		for _, name := range args[1:] {
			s, err := c.newSubscription(kind, name)
			if err != nil {
				return err
			}
			all = append(all, s)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		if e.subscriptions[kind] == nil {
			e.subscriptions[kind] = map[string]*membership{}
		}
		for _, s := range all {
			m := e.subscriptions[kind][s.name]
			if m == nil {
				m = &membership{interest: a.want(e, s.topic(), kind == pattern || s.ofKeys)}
				e.subscriptions[kind][s.name], e.unanswered[kind] = m, e.unanswered[kind]+1
			}
			e.joining = append(e.joining, joining{s, m.interest})
		}
		return nil
	}
}

// count returns the number that a reply of a kind has.
func (e *ear) count(kind subscriptionKind) int {
	answered := func(kind subscriptionKind) int { return len(e.subscriptions[kind]) - e.unanswered[kind] }
	if kind == shardedChannel {
		return answered(kind)
	}
	return answered(plainChannel) + answered(pattern)
}

// answerJoining answers the SUBSCRIBEs so far, once every message that is published from then on will be heard.
// If one fails the connection ends, since a client that subscribes again by itself may not look at the reply.
func (c *plainSession) answerJoining() {
	e, a := c.ear, &c.server.audience
	if e == nil || len(e.joining) == 0 {
		return
	}
	all := e.joining
	e.joining = nil
	for _, j := range all {
		if err := c.awaitInterest(j.interest); err != nil {
			c.fail(err.Error())
			c.ending = err
			return
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	e.catchUp()
	for _, j := range all {
		if m := e.subscriptions[j.kind][j.name]; m.subscription == nil {
			m.subscription = a.subscription(j.subscription)
			m.place, m.subscription.ears = len(m.subscription.ears), append(m.subscription.ears, e)
			e.unanswered[j.kind]--
		}
		c.confirm(j.kind, "subscribe", &j.name)
	}
}

func (c *plainSession) awaitInterest(in *interest) error {
	select {
	case <-in.settled:
	case <-c.server.abandon:
		return errAbandoned
	}
	c.server.audience.mu.Lock()
	defer c.server.audience.mu.Unlock()
	if in.err != nil && errors.Is(in.err, gateway.ErrTryAgain) {
		return fmt.Errorf("%w; connect again", in.err)
	}
	return in.err
}

func (c *plainSession) confirm(kind subscriptionKind, what string, name *string) {
	if c.out = resp.AppendBulk(c.version.AppendPush(c.out, 3), kind.letter()+what); name != nil {
		c.out = resp.AppendBulk(c.out, *name)
	} else {
		c.out = c.version.AppendNull(c.out)
	}
	c.out = resp.AppendInt(c.out, int64(c.ear.count(kind)))
}

// subscription returns the node's of a name, which is s if it had none.
func (a *audience) subscription(s *subscription) *subscription {
	if known := a.named[s.kind][s.name]; known != nil {
		return known
	}
	if a.named[s.kind][s.name] = s; s.kind == pattern {
		a.patterns = append(a.patterns, s)
	}
	return s
}

func (a *audience) unsubscribe(e *ear, kind subscriptionKind, name string) {
	m := e.subscriptions[kind][name]
	if m == nil {
		return
	}
	a.unwant(e, m.interest)
	if s := m.subscription; s != nil {
		last := s.ears[len(s.ears)-1]
		s.ears[m.place], last.subscriptions[kind][name].place = last, m.place
		if s.ears = slices.Delete(s.ears, len(s.ears)-1, len(s.ears)); len(s.ears) == 0 {
			delete(a.named[kind], name)
			a.patterns = slices.DeleteFunc(a.patterns, func(other *subscription) bool { return other == s })
		}
	}
	delete(e.subscriptions[kind], name)
}

func unsubscribe(kind subscriptionKind) handler {
	return func(c *conn, args [][]byte) error {
		e, a := c.listening(), &c.server.audience
		a.mu.Lock()
		defer a.mu.Unlock()
		e.catchUp()
		var names []string
		for _, name := range args[1:] {
			names = append(names, string(name))
		}
		if len(names) == 0 {
			names = slices.Sorted(maps.Keys(e.subscriptions[kind]))
		}
		for _, name := range names {
			a.unsubscribe(e, kind, name)
			c.confirm(kind, "unsubscribe", &name)
		}
		if len(names) == 0 {
			c.confirm(kind, "unsubscribe", nil)
		}
		return nil
	}
}

// subscribedInRESP2 reports whether the connection's client takes all that it gets for pushes.
func (c *plainSession) subscribedInRESP2() bool {
	return c.ear != nil && c.version == resp.V2 && c.ear.count(plainChannel)+c.ear.count(shardedChannel) > 0
}

// admitAsListener precedes each command of a connection that has an ear.
func (c *conn) admitAsListener(cmd *command) error {
	if cmd == nil || cmd.flags&subscribes == 0 {
		c.answerJoining()
	}
	if cmd == nil || !c.subscribedInRESP2() || strings.HasSuffix(cmd.name, "subscribe") || cmd.name == "ping" || cmd.name == "quit" || cmd.name == "reset" {
		return c.ending
	}
	return fmt.Errorf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", cmd.name)
}

// pubSub tells of the node's own subscriptions, as far as the user may read their channels.
func (c *conn) pubSub(args [][]byte) error {
	a, kind := &c.server.audience, plainChannel
	if is(args[1], "SHARDCHANNELS") || is(args[1], "SHARDNUMSUB") {
		kind = shardedChannel
	}
	switch sub := args[1]; {
	case (is(sub, "CHANNELS") || is(sub, "SHARDCHANNELS")) && len(args) == 2:
		return c.listChannels(kind, []byte("*"))
	case (is(sub, "CHANNELS") || is(sub, "SHARDCHANNELS")) && len(args) == 3:
		return c.listChannels(kind, args[2])
	case is(sub, "NUMPAT") && len(args) == 2:
		a.mu.Lock()
		defer a.mu.Unlock()
		c.out = resp.AppendInt(c.out, int64(len(a.patterns)))
		return nil
	case is(sub, "NUMSUB"), is(sub, "SHARDNUMSUB"):
		return c.countSubscribers(kind, args[2:])
	}
	return unknownSubcommand(args)
}

func (c *conn) countSubscribers(kind subscriptionKind, names [][]byte) error {
	if err := cmp.Or(checkKeys(names), authorizeUse(c.user.Load(), names, true, false)); err != nil {
		return err
	}
	a, bytes := &c.server.audience, 0
	for _, name := range names {
		bytes += len(name) + 2*framingBytes
	}
	return c.inRoomFor(bytes, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		c.out = resp.AppendArray(c.out, 2*len(names))
		for _, name := range names {
			var n int
			if s := a.named[kind][string(name)]; s != nil {
				n = len(s.ears)
			}
			c.out = resp.AppendInt(resp.AppendBulk(c.out, name), int64(n))
		}
	})
}

func (c *conn) listChannels(kind subscriptionKind, wanted []byte) error {
	matches, err := glob.Compile(wanted)
	if err != nil {
		return err
	}
	a, user, bytes := &c.server.audience, c.user.Load(), 0
	a.mu.Lock()
	names := slices.Collect(maps.Keys(a.named[kind]))
	a.mu.Unlock()
	names = slices.DeleteFunc(names, func(name string) bool { return !matches([]byte(name)) || !user.Read.Cover([]byte(name)) })
	slices.Sort(names)
	for _, name := range names {
		bytes += len(name) + framingBytes
	}
	return c.inRoomFor(bytes, func() {
		c.out = resp.AppendArray(c.out, len(names))
		for _, name := range names {
			c.out = resp.AppendBulk(c.out, name)
		}
	})
}

// keyEvents are the classes of notify-keyspace-events that a node has. They are on for whoever subscribes.
const keyEvents = "gxKE"

// setKeyEvents answers CONFIG SET notify-keyspace-events, which changes nothing.
func (c *conn) setKeyEvents(classes []byte) error {
	if strings.Trim(string(classes), keyEvents) != "" {
		return refusal("CONFIG SET notify-keyspace-events "+quote(classes), "there are events only for deletes and expiries, and those are always on")
	}
	return c.ok(nil)
}
