package server

import (
	"errors"
	"slices"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// audience is the connections that have subscribed, or that track keys. The node has one feed.Interest for
// each topic, however many want it, and one goroutine hands its news round.
type audience struct {
	// mu guards all of it, and what each ear has asked for. It is taken before the node's lock.
	mu        sync.Mutex
	interests map[wire.Topic]*interest
	named     [subscriptionKinds]map[string]*subscription
	// patterns are those of named, in order.
	patterns []*subscription
	// tracked has the interests of single keys.
	tracked map[string]*interest
	// crowdedOut counts those that the node has had no room for, since room was last made.
	crowdedOut int

	// told are the ears with a batch, and toldBytes about the most that one has.
	told      []*ear
	toldBytes int
	encoded   [2][]byte
}

// interest is a feed.Interest with those that want it.
type interest struct {
	feed.Interest
	// ears counts each one's reasons. Trackers are those of them that have invalidations of its keys.
	ears     map[*ear]int
	trackers map[*ear]struct{}
	// settled is closed once a prefix has begun, or has ended with err.
	settled chan struct{}
	begun   bool
	err     error
}

func (a *audience) init() {
	a.interests, a.tracked = map[wire.Topic]*interest{}, map[string]*interest{}
	for kind := range a.named {
		a.named[kind] = map[string]*subscription{}
	}
}

// want returns the interest in a prefix, which it starts if need be. It needs a.mu.
func (a *audience) want(e *ear, topic wire.Topic, partial bool) *interest {
	in := a.interests[topic]
	if in == nil {
		in = &interest{Interest: feed.Interest{Topic: topic, Partial: partial}, ears: map[*ear]int{}, settled: make(chan struct{})}
		a.interests[topic] = in
		a.listen(e.conn.host, in)
	}
	in.ears[e]++
	return in
}

func (a *audience) listen(h Backend, interests ...*interest) token.Token {
	fresh := make([]*feed.Interest, len(interests))
	for i, in := range interests {
		in.Tag, fresh[i] = in, &in.Interest
	}
	return h.Listen(fresh, func(news []feed.News) { a.hear(h, news) })
}

// unwant undoes want. It needs a.mu.
func (a *audience) unwant(e *ear, in *interest) {
	if in.ears[e]--; in.ears[e] <= 0 {
		delete(in.ears, e)
	}
	if len(in.ears) == 0 && a.interests[in.Topic] == in {
		delete(a.interests, in.Topic)
		e.conn.host.Drop(&in.Interest)
	}
}

// hear takes the node's news.
func (a *audience) hear(h Backend, news []feed.News) {
	for len(news) > 0 {
		var spent []*feed.Interest
		a.mu.Lock()
		for ; len(news) > 0 && a.toldBytes < smallBytes; news = news[1:] {
			spent = a.take(&news[0], spent)
		}
		told := a.endBatches()
		a.mu.Unlock()
		if len(spent) > 0 {
			h.Drop(spent...)
		}
		for _, e := range told {
			e.send()
		}
	}
}

// endBatches returns the ears that had one, which are then to send.
func (a *audience) endBatches() []*ear {
	told := slices.Clone(a.told)
	for _, e := range told {
		e.endBatch()
	}
	a.told, a.toldBytes = emptied(a.told), 0
	return told
}

// take appends the interest to spent if nobody wants it any more.
func (a *audience) take(n *feed.News, spent []*feed.Interest) []*feed.Interest {
	if n.Interest == nil {
		a.announce(n.KeyChange)
		return spent
	}
	switch in := n.Interest.Tag.(*interest); {
	case !in.Prefix:
		a.crowdedOut += bit(errors.Is(n.Err, gateway.ErrBusy))
		if a.tracked[in.Name] == in && a.invalidateKey(in, n.KeyChange) {
			return append(spent, n.Interest)
		}
	case a.interests[in.Topic] != in:
	case n.Begun:
		in.begun = true
		close(in.settled)
	case n.Err != nil:
		a.end(in, n.Err)
	default:
		a.invalidatePrefix(in, n.KeyChange)
	}
	return spent
}

// end closes the connections that may have missed something. Their clients then know that.
func (a *audience) end(in *interest, err error) {
	delete(a.interests, in.Topic)
	if in.err = err; !in.begun {
		close(in.settled)
		return
	}
	for e := range in.ears {
		e.cutOff(err)
	}
}

// announce gives a message, or the end of a key, to the subscribers.
func (a *audience) announce(change *wire.KeyChange) {
	if channel, _, _, isMessage := keyspace.ParseMessageKey(change.Key); isMessage {
		a.broadcast(channel, change.Message, channel.Name, false)
	} else if change.Kind != wire.ChangeSet {
		a.broadcast(keyspace.Channel{Name: keySpace + change.Key}, change.Kind.String(), change.Key, true)
		a.broadcast(keyspace.Channel{Name: keyEvent + change.Kind.String()}, change.Key, change.Key, true)
	}
}

// eachOf visits the subscriptions that a channel's messages go to.
func (a *audience) eachOf(channel keyspace.Channel, visit func(*subscription)) {
	kind := plainChannel
	if channel.Sharded {
		kind = shardedChannel
	}
	if s := a.named[kind][channel.Name]; s != nil {
		visit(s)
	}
	for i := 0; i < len(a.patterns) && !channel.Sharded; i++ {
		if s := a.patterns[i]; s.matches([]byte(channel.Name)) {
			visit(s)
		}
	}
}

// broadcast encodes a message once, for all who may read the key or channel that it is about.
func (a *audience) broadcast(channel keyspace.Channel, text, about string, ofKey bool) {
	subject := []byte(about)
	a.eachOf(channel, func(s *subscription) {
		if s.ofKeys != ofKey {
			return
		}
		a.encoded[0], a.encoded[1] = a.encoded[0][:0], a.encoded[1][:0]
		for _, e := range s.ears {
			if user := e.conn.user.Load(); user != access.Default && (user == nil || !user.Read.Cover(subject)) {
				continue
			}
			encoded := &a.encoded[bit(e.version == resp.V3)]
			if len(*encoded) == 0 {
				*encoded = s.appendMessage(*encoded, e.version, channel.Name, text)
			}
			a.tell(e, *encoded)
		}
	})
}

// tell adds to an ear's batch.
func (a *audience) tell(e *ear, push []byte) {
	if e.batch == nil {
		e.beginBatch()
		a.told = append(a.told, e)
	}
	e.batch.B = append(e.batch.B, push...)
	a.toldBytes = max(a.toldBytes, len(e.batch.B))
}

// count returns how many of the node's subscriptions a message's key is for.
func (a *audience) count(key []byte) (n int64) {
	channel, _, _, _ := keyspace.ParseMessageKey(string(key))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.eachOf(channel, func(s *subscription) { n += int64(len(s.ears) * bit(!s.ofKeys)) })
	return n
}
