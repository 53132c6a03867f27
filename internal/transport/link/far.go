package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
	"github.com/waypoint-cache/waypoint/internal/transport/trunk"
)

// farLinks are the links to other regions. The Owner's lock guards them.
type farLinks struct {
	trunks *trunk.Group
	links  map[topology.NodeID]*farLink
	// staged links have batches for the next Release.
	staged []*farLink
}

// farLink joins one trunk to the node. It is the trunk's Handler and its Dialer.
type farLink struct {
	mesh  *Mesh
	id    topology.NodeID
	trunk *trunk.Trunk
	// addr is nil while the map has no such node.
	addr atomic.Pointer[string]
	// burst belongs to whoever is in Receive.
	burst burst

	// The Owner's lock guards the rest. Session is nil while the node takes the link for down.
	session        *trunk.Session
	staged, closed bool
}

// newFarLinks gives the trunks about half of the descriptors that clients cannot take:
// a sixteenth of the limit, or 352 if that is more, but never over three eighths. They
// also get a sixteenth of the memory limit.
func newFarLinks(memoryLimit int64) farLinks {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	const enough = 1024
	lanes := min(max(limit.Cur/16, 352), limit.Cur/8*3, enough)
	return farLinks{trunks: trunk.NewGroup(int(lanes), memoryLimit/16), links: map[topology.NodeID]*farLink{}}
}

// SetCores says how many of the machine's processors are the node's part.
func (m *Mesh) SetCores(cores float64) { m.far.trunks.SetCores(cores) }

func (m *Mesh) isFar(id topology.NodeID) bool { return id.Region() != m.id.Region() }

// farLink returns nil once the Mesh is closed.
func (m *Mesh) farLink(id topology.NodeID) *farLink {
	f := m.far.links[id]
	if f != nil || m.closed {
		return f
	}
	f = &farLink{mesh: m, id: id}
	f.trunk = m.far.trunks.Add(f, f, m.id < id)
	f.follow(m.cluster)
	m.far.links[id] = f
	return f
}

// follow takes the peer's address and its role from a map.
func (f *farLink) follow(cluster *topology.Map) {
	if n, ok := cluster.Node(f.id); ok {
		f.addr.Store(&n.PeerAddr)
	}
	f.trunk.SetReserved(counterparts(cluster, f.mesh.id, f.id))
}

// counterparts reports whether a replication stream joins two nodes: whether they
// hold the same replica of some shard in their regions.
func counterparts(cluster *topology.Map, a, b topology.NodeID) bool {
	for shard := range keyspace.Shard(cluster.Shards) {
		ours, theirs := cluster.Group(a.Region(), shard), cluster.Group(b.Region(), shard)
		for i := range ours {
			if claims(ours[i], a) && claims(theirs[i], b) {
				return true
			}
		}
	}
	return false
}

func claims(r topology.Replica, id topology.NodeID) bool {
	return r.Holder.Node == id || r.Next.Node == id
}

func (m *Mesh) openFar(id topology.NodeID) {
	if m.far.links[id] == nil && !m.isMember(id) {
		return
	}
	if f := m.farLink(id); f != nil {
		f.trunk.Open()
	}
}

// acceptLane serves a connection from another region.
func (m *Mesh) acceptLane(sock *socket.Conn, ours, theirs hello) {
	m.owner.Lock()
	f := m.farLink(theirs.ID)
	m.owner.Unlock()
	if f == nil {
		sock.Abort()
		return
	}
	f.trunk.Accept(sock, theirs.Lane, func(lane trunk.Hello) []byte {
		ours.Lane = lane
		return ours.encode()
	})
}

func (l *farLinks) send(to topology.NodeID, frames []byte) {
	f := l.links[to]
	if f == nil || f.session == nil || len(frames) == 0 {
		return
	}
	f.session.Send(frames)
	if !f.staged {
		f.staged, l.staged = true, append(l.staged, f)
	}
}

func (l *farLinks) queued(to topology.NodeID) int {
	if f := l.links[to]; f != nil && f.session != nil {
		return f.session.Queued()
	}
	return 0
}

func (l *farLinks) release(due []Flusher) []Flusher {
	for _, f := range l.staged {
		f.staged = false
		if f.session != nil {
			f.session.Release()
			due = append(due, f.session)
		}
	}
	clear(l.staged)
	l.staged = l.staged[:0]
	return due
}

func (m *Mesh) farStatus() (all []Status) {
	for id, f := range m.far.links {
		if s := f.trunk.Status(); s.Wanted {
			all = append(all, Status{
				Peer: id, Up: s.Up && f.session != nil, QueuedBytes: m.far.queued(id), SilentFor: s.SilentFor,
				Connects: s.Sessions, Lanes: s.Lanes, MissingLanes: s.Missing,
			})
		}
	}
	return all
}

// close needs the Owner's lock.
func (f *farLink) close() {
	f.closed = true
	f.trunk.Close()
	delete(f.mesh.far.links, f.id)
	f.down(nil)
}

func (f *farLink) down(cause error) {
	if f.session == nil {
		return
	}
	if cause != nil {
		f.mesh.logLost(f.id, cause)
	}
	f.session = nil
	f.mesh.owner.LinkDown(f.id)
}

func (f *farLink) Up(s *trunk.Session) {
	f.mesh.owner.Lock()
	defer f.mesh.owner.Unlock()
	if !f.closed {
		f.session = s
		f.mesh.owner.LinkUp(f.id)
		f.Drained() // a backlog need not wait for the next tick
	}
}

func (f *farLink) Down(cause error) {
	f.mesh.owner.Lock()
	defer f.mesh.owner.Unlock()
	f.down(cause)
}

func (f *farLink) Drained() { f.mesh.owner.Drained() }

func (f *farLink) Receive(batches [][]byte) (err error) {
	size := 0
	for _, b := range batches {
		size += len(b)
	}
	defer f.burst.rest()
	if !f.burst.add(size) {
		return f.receive(batches)
	}
	f.mesh.BacklogTurn(func() { err = f.receive(batches) })
	return err
}

func (f *farLink) receive(batches [][]byte) error {
	f.mesh.owner.Lock()
	defer f.mesh.owner.Unlock()
	if f.closed {
		return net.ErrClosed
	}
	for _, b := range batches {
		if err := f.mesh.owner.Receive(f.id, b); err != nil {
			return err
		}
	}
	return nil
}

var errUnknownPeer = errors.New("the peer is not in the map")

func (f *farLink) Connect(ctx context.Context) (*socket.Conn, time.Duration, error) {
	addr := f.addr.Load()
	if addr == nil {
		return nil, 0, errUnknownPeer
	}
	return f.mesh.port.connect(ctx, *addr)
}

func (f *farLink) Greet(ctx context.Context, sock *socket.Conn, say func(func(trunk.Hello) []byte)) (trunk.Hello, error) {
	port := f.mesh.port
	var theirs hello
	err := port.secure(ctx, sock, tls.Client)
	if err == nil {
		say(func(lane trunk.Hello) []byte {
			ours := port.hello(kindLink)
			ours.To, ours.Lane = f.id, lane
			return ours.encode()
		})
		theirs, err = readHello(sock)
	}
	if err != nil {
		port.warn("cannot link to a peer", *f.addr.Load(), err)
		return trunk.Hello{}, err
	}
	if theirs.Starting {
		return trunk.Hello{}, errStarting
	}
	return theirs.Lane, nil
}
