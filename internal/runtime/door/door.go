// Package door makes a machine's relay an entry server. It runs a gateway, and answers reads from
// its nodes' shared stores, for its own clients and for other machines' doors. So most reads wake no
// node. Every other request goes to a node that holds its key.
//
// A door holds no data and promises nothing, so it may be killed at any moment. Package bulletin
// says why its answers are right.
//
// # Where things are
//
//	clients' calls                 calls, localread, describe
//	getting requests to nodes      links; by way of guests, neighbours or direct
//	when output leaves             flush
//	timeouts and limits            tunables
//
// A guest is a node of this machine, and a neighbour is another machine's door.
package door

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/bulletin"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/runtime/doorway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
	"github.com/waypoint-cache/waypoint/internal/transport/relay"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// Config is what a Door is made from.
type Config struct {
	// Nodes is the Unix socket at which the machine's nodes attach.
	Nodes net.Listener
	// Port makes connections to nodes, and Addr is where other relays reach this one.
	Port *link.Port
	Addr string
	// MemoryLimit is what large writes get a share of.
	MemoryLimit int64
	// HangUp must close every client's connection. It is called when their sessions may be of another history.
	HangUp func()
	Log    *slog.Logger
}

// Door is a server.Backend and a relay.Door. It is safe for concurrent use.
type Door struct {
	cfg    Config
	life   context.Context
	packer *pack.Packer
	relay  relay.Neighbourhood
	// begun is closed once relay is set, and open once there has been a follower.
	begun, open chan struct{}
	// due wakes the goroutine that flushes.
	due chan struct{}
	face

	// mu guards the rest. The relay may hold its own lock while it waits for this one.
	mu   sync.Mutex
	mono stamp.Time
	// follower is nil until a node is fit to serve, and again once it is outlived.
	follower *bulletin.Follower
	calls
	guests
	links
	neighbours []*neighbour
	// numbered counts the guests and neighbours that there have been.
	numbered uint32
	reader   wire.Reader
	local    localReader
	pace
}

// New returns a Door that lasts until ctx ends. Give it to a relay, and call Run.
func New(ctx context.Context, cfg Config) *Door {
	d := &Door{cfg: cfg, life: ctx, begun: make(chan struct{}), open: make(chan struct{}), due: make(chan struct{}, 1)}
	d.packer = pack.New(pack.Config{Seed: rand.Uint64(), Spawn: func(work func()) { go work() }})
	d.reader.Packer, d.local.door, d.desk.Runner = d.packer, d, (*runner)(d)
	d.resumed = make(chan struct{}, 1)
	d.pauses.Store(1)
	return d
}

// Run works until the Door's context ends. Calls that are unfinished then never finish.
func (d *Door) Run() {
	defer d.cfg.Nodes.Close()
	select {
	case <-d.begun:
	case <-d.life.Done():
		return
	}
	go socket.Accept(d.cfg.Nodes, d.cfg.Log, func(conn net.Conn) { go d.host(conn.(*net.UnixConn)) })
	d.keepFlushing()
}

// Begin implements relay.Door.
func (d *Door) Begin(n relay.Neighbourhood) {
	d.relay = n
	close(d.begun)
}

// CanServe is closed once the Door can be given to a server.
func (d *Door) CanServe() <-chan struct{} { return d.open }

// lock also reads the bulletins and then the clock, so that none is from the future.
func (d *Door) lock() {
	d.mu.Lock()
	for _, g := range d.guests.all {
		g.readBoard()
	}
	was := d.mono
	d.mono = doorway.Mono(time.Now())
	if d.follower == nil {
		d.follow()
	}
	if f := d.follower; f != nil {
		f.NoteRun(max(was, d.tickAt), d.mono)
		f.Advance(d.mono, d.sources)
		d.showFace()
	}
}

// unlock takes every call as far as it can go, and asks for a flush.
func (d *Door) unlock() {
	if d.follower != nil {
		d.follower.Proceed()
	}
	d.mu.Unlock()
	signal(d.due)
}

// follow begins to go by a node, if one is fit.
func (d *Door) follow() {
	d.follower = bulletin.Follow(gateway.Config{
		Network: (*network)(d), Packer: d.packer, MemoryLimit: d.cfg.MemoryLimit,
		Beside: func(id topology.NodeID) bool { return d.guestOf(id) != nil },
		Rand:   rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), //nolint:gosec // it only numbers requests
	}, d.mono, d.sources)
	if d.follower == nil {
		return
	}
	first := d.cluster.Load() == nil
	d.links, d.tickAt = links{byNode: map[topology.NodeID]*nodeLink{}}, d.mono
	if d.showFace(); first {
		close(d.open)
	}
}

// forget drops a follower that its nodes have outlived, and all that was sent in its name.
func (d *Door) forget() {
	go d.cfg.Log.Warn("the machine's nodes are of another history now, so its clients must connect again")
	go d.cfg.HangUp()
	for _, g := range d.guests.all {
		g.conn.Abort()
	}
	for _, n := range d.neighbours {
		n.stream.Abort()
	}
	for _, p := range d.directs {
		p.conn.Abort()
	}
	d.follower, d.links = nil, links{}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func without[T comparable](all []T, gone T) []T {
	return slices.DeleteFunc(all, func(other T) bool { return other == gone })
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
