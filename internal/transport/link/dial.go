package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"syscall"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

var (
	errDeclined = errors.New("the peer keeps another connection")
	errStarting = errors.New("the peer is starting")
)

func (p *peer) endDials() {
	if p.dials != nil {
		p.stopDials()
		p.dials, p.connectedUntil = nil, 0
	}
}

// dial starts one attempt.
func (m *Mesh) dial(p *peer) {
	n, ok := m.cluster.Node(p.id)
	p.nextDial = m.sweeps() + dialEvery
	if !ok || m.closed {
		return
	}
	if p.dials == nil {
		p.dials, p.stopDials = context.WithCancel(context.Background())
	}
	go m.attempt(p.dials, p, n.PeerAddr)
}

func (m *Mesh) attempt(dials context.Context, p *peer, addr string) {
	ctx, cancel := context.WithTimeout(dials, dialTimeout)
	raw, err := m.port.cfg.Dial(ctx, addr)
	cancel()
	if errors.Is(err, syscall.ECONNREFUSED) {
		m.pauseForAbsent(p)
	}
	if err != nil {
		return
	}
	sock := socket.New(raw)
	m.owner.Lock()
	first := dials.Err() == nil && m.sweeps() >= p.connectedUntil
	if first {
		p.connectedUntil = m.sweeps() + holdConnected
	}
	m.owner.Unlock()
	if !first {
		sock.Abort()
		return
	}
	c, err := m.introduce(dials, p, sock)
	if err == nil {
		m.serve(c)
		return
	}
	sock.Abort()
	if c != nil {
		m.end(c, err)
	}
	m.owner.Lock()
	if dials.Err() == nil {
		p.connectedUntil, p.askedUntil = 0, 0
	}
	// A handshake with every caller, ten times a second, would keep a peer from
	// starting. Once it has, it dials those that it needs.
	refused := !abandoned(err) && !errors.Is(err, errDeclined)
	if refused {
		p.nextDial = m.sweeps() + pauseRefused
	}
	m.owner.Unlock()
	if refused && !errors.Is(err, errStarting) {
		m.port.warn("cannot link to a peer", addr, err)
	}
}

// pauseForAbsent spaces out the dials to a node that is not running, unless it is a partner. It calls its whole
// region when it starts. Ten dials a second from every node to a dead machine's ten were a fifth of a region's packets.
func (m *Mesh) pauseForAbsent(p *peer) {
	m.owner.Lock()
	defer m.owner.Unlock()
	if !m.sharesGroup(p.id) {
		p.nextDial = max(p.nextDial, m.sweeps()+pauseAbsent)
	}
}

// introduce says hello on a new connection. If the link has no other, the
// node may send at once, without waiting for the answer. The connection is
// returned if it was adopted, even with an error.
func (m *Mesh) introduce(dials context.Context, p *peer, sock *socket.Conn) (c *connection, err error) {
	ctx, cancel := context.WithTimeout(dials, handshakeTimeout)
	defer cancel()
	if err := m.port.secure(ctx, sock, tls.Client); err != nil {
		return nil, err
	}
	m.owner.Lock()
	if err := dials.Err(); err != nil {
		m.owner.Unlock()
		return nil, err
	}
	p.attempts++
	ours := m.port.hello(kindLink)
	ours.To, ours.Boot, ours.Attempt, ours.Standby = p.id, m.boot, p.attempts, p.conn != nil
	if !ours.Standby {
		c = m.adopt(p, sock, ours.encode(), false)
	}
	p.askedUntil = m.sweeps() + suspectAfter
	m.owner.Unlock()

	var theirs hello
	if ours.Standby {
		theirs, err = exchange(ctx, sock, ours)
	} else {
		sock.Flush()
		theirs, err = readHello(sock) // the sweep ends a silent wait
	}
	switch {
	case err != nil:
		return c, err
	case theirs.Starting:
		return c, errStarting
	case theirs.Declined:
		return c, errDeclined
	}

	m.owner.Lock()
	defer m.owner.Unlock()
	if ours.Standby && dials.Err() == nil {
		c = m.adopt(p, sock, nil, true)
	}
	if c == nil || p.conn != c {
		return nil, context.Canceled
	}
	c.answered, p.askedUntil = true, 0
	c.lastHeard.Store(m.now.Load())
	c.asked.Store(0)
	p.boot, p.theirs = theirs.Boot, theirs.Attempt
	return c, nil
}

// accept answers a hello, and serves the connection if it is to be the link's.
func (m *Mesh) accept(sock *socket.Conn, ours, theirs hello) {
	if theirs.To != m.id || theirs.Cluster != ours.Cluster || theirs.ID == m.id || theirs.ID == 0 {
		ours.Refusal = fmt.Sprintf("%q, node %d of cluster %08x, wanted node %d, but this address belongs to %q, node %d of cluster %08x",
			theirs.Name, theirs.ID, theirs.Cluster, theirs.To, ours.Name, m.id, ours.Cluster)
		turnAway(sock, ours)
		return
	}
	if m.isFar(theirs.ID) {
		m.acceptLane(sock, ours, theirs)
		return
	}
	m.owner.Lock()
	p := m.peer(theirs.ID)
	ours.Declined = !m.judge(p, theirs)
	if ours.Declined {
		m.owner.Unlock()
		turnAway(sock, ours)
		return
	}
	p.boot, p.theirs = theirs.Boot, theirs.Attempt
	ours.Boot, ours.Attempt = m.boot, p.attempts
	c := m.adopt(p, sock, ours.encode(), true)
	m.owner.Unlock()
	sock.Flush()
	m.serve(c)
}

// judge decides whether the peer's new connection becomes the link's.
func (m *Mesh) judge(p *peer, theirs hello) bool {
	now := m.sweeps()
	switch {
	case m.closed:
		return false
	case theirs.Boot == p.boot && theirs.Attempt <= p.theirs:
		return false // the peer gave this one up before it sent a hello that we have seen
	case now < p.askedUntil && m.id < p.id:
		return false // the hellos crossed, and both ends keep the lower node's
	case theirs.Standby && theirs.Boot == p.boot && p.conn != nil:
		return now-sweeps(p.conn.lastHeard.Load()) >= quietAfter // otherwise we were only paused
	}
	return true
}
