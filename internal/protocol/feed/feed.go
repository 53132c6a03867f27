// Package feed tells watchers of the changes to keys, once those are visible in their region.
// It is a part of a node's state machine, and does no I/O.
//
// Changes flow through streams. Each has the topics that somebody wants, a minute's log of their
// changes, and a position that it has come through:
//
//	a replica's store ─▶ source ──────────────────────▶ a node's stream of that shard's keys ─▶ watches
//	                       └─▶ hub, fed by every shard ─▶ a node's stream of prefixes ────────▶ watches
//
// Every replica can be a source, and the three nodes that hold the last shard can be hubs. A stream
// follows one of three, and has them all keep logs, so that it can turn to another.
//
// Invariants, for each topic that a stream has ready:
//
//  1. For each key that has changed between the topic's since and the stream's position, its readers
//     have been given a change whose token reflects all that the position's view shows of the key.
//  2. A change that a reader is given after a position reflects that position too. So no stream feeds
//     a reader until it has come as far as that one has, and a key's last change is its latest.
//  3. Whoever is at a position that covers a change's At needs no replay of it.
//
// A reader whose position does not cover the since has a gap, and is told so. That is the answer to
// all that is rare: a lost write, a full log, three replicas that restart together.
//
// No rule of reading is repeated here. A source only learns which keys may have changed, and from which
// view on. It then reads them as any client would, and publishes the token that it gets.
//
// The caller's duties: pass on Receive, LinkUp, LinkDown and Remap, call Tick after the replicas', and call
// Flush when Dirty. Write the journal before a client sees what a Watch has got.
//
//	a stream, and what it holds   stream, topics, log
//	what feeds one                source and notes, follower
//	who reads one                 session, watch and cursor
//	what stock clients hear       interest, news
//	timeouts and limits           tunables
package feed

import (
	"math/rand/v2"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Node is what a Feed needs of its node.
type Node interface {
	// Replica returns the node's own of a shard, or nil.
	Replica(shard keyspace.Shard) Replica
	// Linked reports whether there is a link to another node, and asks for one if not.
	Linked(to topology.NodeID) bool
	Send(to topology.NodeID, shard keyspace.Shard, m wire.Message)
	// Queued returns the bytes that wait to be sent on a link.
	Queued(to topology.NodeID) int
}

// Replica is what a source needs of one; see replica/feed.go.
type Replica interface {
	FeedStore() (store *mvcc.Store, lastLoss stamp.Time)
	FeedPosition() (at wire.Position, whole, ok bool)
	FeedMayGive(t stamp.Time) bool
}

// Feed is one node's part in the feed. With no stream it does nothing.
type Feed struct {
	// ProgressEvery, unless zero, is how often watches get progress. Tests set it before the first.
	ProgressEvery stamp.Time

	// Room is the most that its logs may take, if that is below their own limit.
	Room int64

	env     *nodeview.View
	home    stamp.Region
	node    Node
	gateway *gateway.Gateway
	rand    *rand.Rand

	streams []*stream
	named   map[streamName]*stream
	// following has each follower by its session.
	following map[uint64]*follower
	// topics and logBytes are those of all streams.
	topics, logBytes int

	// due are the streams that have work for Flush, and looped the node's messages to itself.
	due    []*stream
	looped []looped

	watches
	interests
	newsroom
	counts Counts
}

type looped struct {
	shard keyspace.Shard
	m     wire.Message
}

// Counts are a Feed's metrics.
type Counts struct {
	Watches  int `json:"watches"`
	Topics   int `json:"topics"`
	LogBytes int `json:"log_bytes"`
	// Published counts the changes that the node's replicas have found, Events those that watches were
	// given, and Resets the watches that ended with a gap.
	Published uint64 `json:"published"`
	Events    uint64 `json:"events"`
	Resets    uint64 `json:"resets"`
	// Messages counts those of channels that the node has been given.
	Messages uint64 `json:"messages"`
}

// Init readies a Feed.
func (f *Feed) Init(env *nodeview.View, node Node, g *gateway.Gateway, r *rand.Rand) {
	*f = Feed{Room: f.Room, env: env, home: env.Self.Region(), node: node, gateway: g, rand: r, named: map[streamName]*stream{}, following: map[uint64]*follower{}}
}

// Bytes returns about how much memory it has in use.
func (f *Feed) Bytes() int64 { return int64(f.logBytes + f.heldBytes + f.topics*topicBytes) }

// Counts returns the metrics.
func (f *Feed) Counts() Counts {
	counts := f.counts
	counts.Topics, counts.LogBytes = f.topics, f.logBytes
	return counts
}

// Receive handles a Follow or a Fed.
func (f *Feed) Receive(from topology.NodeID, shard keyspace.Shard, m wire.Message) {
	if from.Region() != f.home {
		return
	}
	switch m := m.(type) {
	case *wire.Follow:
		f.onFollow(from, shard, m)
	case *wire.Fed:
		if fo := f.following[m.Session]; fo != nil && fo.node == from {
			fo.onFed(m)
		} else if !m.End {
			f.send(from, shard, &wire.Follow{Session: m.Session, End: true})
		}
	}
}

// send keeps m, which must not change.
func (f *Feed) send(to topology.NodeID, shard keyspace.Shard, m wire.Message) {
	if to == f.env.Self {
		f.looped = append(f.looped, looped{shard, m})
	} else {
		f.node.Send(to, shard, m)
	}
}

func (f *Feed) linked(to topology.NodeID) bool {
	return to == f.env.Self || to != 0 && f.node.Linked(to)
}

// LinkUp reports a new connection. The other node may have started again, and so keep no logs.
func (f *Feed) LinkUp(id topology.NodeID) {
	for _, s := range f.streams {
		for _, fo := range s.followers {
			if slices.Contains(fo.candidates(), id) {
				fo.keepAt = 0
			}
		}
	}
}

// LinkDown reports a broken one.
func (f *Feed) LinkDown(id topology.NodeID) {
	for _, s := range f.streams {
		s.endSessions(func(se *session) bool { return se.node == id })
		for _, fo := range s.followers {
			if fo.node == id {
				fo.leave()
			}
		}
	}
}

// Remap follows a change of the map or of the scopes.
func (f *Feed) Remap() {
	if len(f.streams) == 0 {
		return
	}
	if hub := f.named[streamName{role: ofHub}]; hub != nil && !slices.EqualFunc(hub.followers, f.gateway.RegionsShards(), (*follower).follows) {
		f.close(hub)
	}
	for _, s := range f.streams {
		for _, fo := range s.followers {
			fo.keepAt = 0
		}
	}
	f.checkScopes()
	f.endInterests(errMissed, (*Interest).hasMoved)
}

// Tick does the work that time brings.
func (f *Feed) Tick() {
	if len(f.streams) == 0 {
		return
	}
	for _, s := range slices.Backward(f.streams) { // each may close
		s.tick()
	}
	f.tickWatches()
	f.tickInterests()
}

// Dirty reports whether Flush has work.
func (f *Feed) Dirty() bool { return len(f.due) > 0 || len(f.looped) > 0 }

// Flush passes on all that can be.
func (f *Feed) Flush() {
	if !f.Dirty() && (f.heldBytes == 0 || f.shown == f.gateway.ShownEverywhere()) {
		return
	}
	for f.Dirty() {
		for i := 0; i < len(f.due); i++ {
			f.due[i].flush()
		}
		f.due = emptied(f.due)
		for i := 0; i < len(f.looped); i++ {
			f.Receive(f.env.Self, f.looped[i].shard, f.looped[i].m)
		}
		f.looped = emptied(f.looped)
	}
	f.admitInterests()
	f.releaseNews()
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// reaches reports whether a view has come as far as another. No view passes a retired region's end.
func (f *Feed) reaches(view *stamp.Vector, other stamp.Vector) bool {
	f.env.Clamp(&other)
	return view.Covers(&other)
}
