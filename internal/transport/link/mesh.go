package link

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

const (
	maxBatchBytes = 1 << 30
	// maxQueuedBytes is the backlog at which a connection is dropped.
	maxQueuedBytes = 256 << 20
)

// Owner is the node that a Mesh serves. Its lock guards the Mesh too, which is
// what keeps an old connection's batches from following a LinkUp.
type Owner interface {
	sync.Locker
	// These three are called with the lock held.
	Receive(from topology.NodeID, frames []byte) error
	LinkUp(peer topology.NodeID)
	LinkDown(peer topology.NodeID)
	// Drained says, without the lock, that a link has room again. It must not block.
	Drained()
}

// Mesh keeps one connection to each node that this one talks to. Its methods,
// but for Run, need the Owner's lock.
type Mesh struct {
	port  *Port
	owner Owner
	id    topology.NodeID
	boot  uint64
	// now counts sweeps. It stands still while the process is paused, so a
	// process that wakes does not take its peers for silent.
	now   atomic.Int64
	turns backlogTurns

	cluster *topology.Map
	peers   map[topology.NodeID]*peer
	staged  []*connection
	closed  bool
}

// peer is the link to one node.
type peer struct {
	id   topology.NodeID
	conn *connection
	// wantedUntil is when the node's last wish for a connection lapses.
	wantedUntil sweeps
	// attempts counts our hellos. Theirs is their count, within their boot.
	attempts, boot, theirs uint64
	// dials ends the attempts under way, and nextDial is when another may start.
	dials     context.Context
	stopDials context.CancelFunc
	nextDial  sweeps
	// connectedUntil holds other attempts back while one shakes hands, and
	// askedUntil is set while a hello of ours awaits its answer.
	connectedUntil, askedUntil sweeps
	connects                   uint64
	lastHeard                  sweeps // on connections that have ended
}

// NewMesh returns the links of node id. It takes no connection before Run.
func NewMesh(port *Port, owner Owner, id topology.NodeID, cluster *topology.Map) *Mesh {
	port.Identify(cluster.Cluster, id)
	m := &Mesh{port: port, owner: owner, id: id, boot: rand.Uint64(), cluster: cluster, peers: map[topology.NodeID]*peer{}}
	m.now.Store(1)
	return m
}

// Run takes connections and watches them until ctx ends, and then closes them.
func (m *Mesh) Run(ctx context.Context) {
	m.port.mesh.Store(m)
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
			m.sweep()
		case <-ctx.Done():
		}
	}
	m.owner.Lock()
	defer m.owner.Unlock()
	m.closed = true
	for _, p := range m.peers {
		p.endDials()
		m.drop(p, nil)
	}
}

// SetMap adopts a newer map, and lets go of the nodes that have left it.
func (m *Mesh) SetMap(next *topology.Map) {
	for id, p := range m.peers {
		if _, stays := next.Node(id); !stays && m.isMember(id) {
			p.endDials()
			m.drop(p, nil)
		}
	}
	m.cluster = next
}

func (m *Mesh) isMember(id topology.NodeID) bool {
	_, ok := m.cluster.Node(id)
	return ok
}

func (m *Mesh) peer(id topology.NodeID) *peer {
	p := m.peers[id]
	if p == nil {
		p = &peer{id: id, lastHeard: m.sweeps()}
		m.peers[id] = p
	}
	return p
}

// Open implements node.Links.
func (m *Mesh) Open(to topology.NodeID) {
	if to == m.id {
		return
	}
	p, now := m.peer(to), m.sweeps()
	if p.conn == nil && !p.needed(now) && now >= p.nextDial {
		m.dial(p)
	}
	p.wantedUntil = now + dropAfter
}

// Send implements node.Links. The batch stays here until Release.
func (m *Mesh) Send(to topology.NodeID, frames []byte) {
	p := m.peers[to]
	if p == nil || p.conn == nil || len(frames) == 0 || p.conn.overflow != nil {
		return
	}
	c := p.conn
	if c.queued() > maxQueuedBytes || len(frames) > maxBatchBytes {
		// The node is in the middle of a call, so the sweep tells it.
		c.overflow = fmt.Errorf("%d bytes are waiting to be sent", c.queued()+len(frames))
		return
	}
	if c.staged == nil {
		c.staged = socket.NewBuffer()
		m.staged = append(m.staged, c)
	}
	c.staged.B = append(binary.LittleEndian.AppendUint32(c.staged.B, uint32(len(frames))), frames...)
	c.lastUsed = m.sweeps()
	c.sent(c.lastUsed, true)
}

// Queued implements node.Links.
func (m *Mesh) Queued(to topology.NodeID) int {
	if p := m.peers[to]; p != nil && p.conn != nil {
		return p.conn.queued()
	}
	return 0
}

// Release lets the batches sent so far leave, and appends their connections to
// conns. The caller flushes those once it has let go of the lock.
func (m *Mesh) Release(conns []*socket.Conn) []*socket.Conn {
	for _, c := range m.staged {
		c.Queue(c.staged)
		c.staged = nil
		conns = append(conns, c.Conn)
	}
	clear(m.staged)
	m.staged = m.staged[:0]
	return conns
}

// Near returns the connections to this region's nodes.
func (m *Mesh) Near() (conns []*socket.Conn) {
	for id, p := range m.peers {
		if c := p.conn; c != nil && id.Region() == m.id.Region() {
			conns = append(conns, c.Conn)
		}
	}
	return conns
}

// CallAbsent opens links to this region's nodes that have no working one, and returns those.
func (m *Mesh) CallAbsent() map[topology.NodeID]bool {
	absent := map[topology.NodeID]bool{}
	if region := m.cluster.Regions[m.id.Region()]; region != nil {
		for _, n := range region.Nodes {
			if n.ID != m.id && !m.peer(n.ID).up(m.sweeps()) {
				absent[n.ID] = true
				m.Open(n.ID)
			}
		}
	}
	return absent
}

// Status describes one link.
type Status struct {
	Peer topology.NodeID `json:"peer"`
	// Up is true if the link is connected and the peer answers.
	Up          bool `json:"up"`
	QueuedBytes int  `json:"queued_bytes"`
	// SilentFor is the time since the peer was last heard. Idle links ping every 10 s.
	SilentFor time.Duration `json:"silent_for"`
	// Connects counts the connections that the link has had.
	Connects uint64 `json:"connects"`
}

// Status describes the links that exist or are wanted, by peer.
func (m *Mesh) Status() []Status {
	var all []Status
	for id, p := range m.peers {
		if p.conn != nil || p.needed(m.sweeps()) && m.isMember(id) {
			c, heard := p.conn, p.lastHeard
			if c != nil && c.answered {
				heard = sweeps(c.lastHeard.Load())
			}
			all = append(all, Status{
				Peer: id, Up: p.up(m.sweeps()),
				QueuedBytes: m.Queued(id), SilentFor: time.Duration(m.sweeps()-heard) * sweepEvery, Connects: p.connects,
			})
		}
	}
	slices.SortFunc(all, func(a, b Status) int { return cmp.Compare(a.Peer, b.Peer) })
	return all
}
