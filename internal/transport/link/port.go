// Package link connects nodes to each other over TCP.
//
// A Port is a node's peer address. It carries streams of any Kind, such as the
// control plane's, and the links of a Mesh, which carry the protocol's frames. The host
// wraps its Mesh in a relay.Links, and gives that to the node as its node.Links.
package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// Kind names what a connection is for.
type Kind string

const kindLink Kind = "link"

// Config is what a Port is made from.
type Config struct {
	// Self needs no Cluster or ID yet; see Port.Identify.
	Self Identity
	// TLS, if set, returns the settings for each new connection, either way.
	TLS func() *tls.Config
	// Dial, if set, makes outgoing connections in place of plain TCP.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	Log  *slog.Logger
}

// Port accepts and makes a node's connections to other nodes.
type Port struct {
	cfg        Config
	listener   net.Listener
	self       atomic.Pointer[Identity]
	mesh       atomic.Pointer[Mesh]
	streams    sync.Map // Kind to *streamListener
	prepared   sync.Map // address to prepared
	handshakes atomic.Int32
	turns      socket.Turns
	lastWarned atomic.Int64
	soughtAt   atomic.Pointer[time.Time]
	// verifyEvery is a field for tests.
	verifyEvery time.Duration
}

// NewPort serves l until Close.
func NewPort(l net.Listener, cfg Config) *Port {
	if cfg.Dial == nil {
		cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	p := &Port{cfg: cfg, listener: l, verifyEvery: verifyEvery}
	p.self.Store(&cfg.Self)
	go socket.Accept(l, cfg.Log, func(raw net.Conn) { go p.greet(socket.New(raw)) })
	return p
}

// Identify records the node's place in its cluster. From then on, nodes of
// other clusters are refused.
func (p *Port) Identify(cluster uint32, id topology.NodeID) {
	self := p.cfg.Self
	self.Cluster, self.ID = cluster, id
	p.self.Store(&self)
}

// Sought reports whether a cluster has lately asked for a link that this node
// could not take yet. It then had a member at this address.
func (p *Port) Sought() bool {
	at := p.soughtAt.Load()
	return at != nil && time.Since(*at) < handshakeTimeout
}

// Close stops accepting. Connections that were handed out stay open.
func (p *Port) Close() error {
	for _, l := range p.streams.Range {
		l.(*streamListener).stop()
	}
	return p.listener.Close()
}

func (p *Port) hello(kind Kind) hello {
	return hello{Version: Version, Oldest: OldestVersion, Identity: *p.self.Load(), Kind: kind}
}

// secure makes the TLS handshake, if one is due.
func (p *Port) secure(ctx context.Context, c *socket.Conn, side func(net.Conn, *tls.Config) *tls.Conn) error {
	if p.cfg.TLS == nil {
		return nil
	}
	if !c.Secured() {
		if err := p.turns.Secure(ctx, c, side, p.cfg.TLS()); err != nil {
			return err
		}
	}
	return p.followKeys(c)
}

// greet learns what a new connection is for, and hands it on.
func (p *Port) greet(c *socket.Conn) {
	theirs, err := p.listenTo(c)
	if err != nil {
		p.warn("a peer connection failed its handshake", c.RemoteAddr().String(), err)
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			_, _ = plain.Conn.Write(hello{Refusal: errNotPeer.Error()}.encode())
		}
		c.Abort()
		return
	}
	ours := p.hello(theirs.Kind)
	ours.Refusal = ours.objection(theirs)
	if ours.Refusal != "" {
		p.warn("refused a peer", c.RemoteAddr().String(), RefusedError(ours.Refusal))
	} else if l, ok := p.streams.Load(theirs.Kind); ok {
		l.(*streamListener).offer(c, ours)
		return
	} else if m := p.mesh.Load(); m != nil && theirs.Kind == kindLink {
		m.accept(c, ours, theirs)
		return
	} else if theirs.Kind == kindLink {
		ours.Starting = true
		p.soughtAt.Store(new(time.Now()))
	} else {
		ours.Refusal = fmt.Sprintf("%q takes no %q streams now", ours.Name, theirs.Kind)
	}
	turnAway(c, ours)
}

func (p *Port) listenTo(c *socket.Conn) (hello, error) {
	defer p.handshakes.Add(-1)
	if p.handshakes.Add(1) > maxHandshakes {
		return hello{}, fmt.Errorf("over %d handshakes are under way", maxHandshakes)
	}
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, c.Abort)()
	if m := p.mesh.Load(); m != nil {
		if err := m.far.trunks.Movables.Accept(c); err != nil {
			return hello{}, err
		}
	}
	if err := p.secure(ctx, c, tls.Server); err != nil {
		return hello{}, err
	}
	return readHello(c)
}

func turnAway(c *socket.Conn, answer hello) {
	_, _ = c.Write(answer.encode()) // the dialler tries again if this is lost
	c.Finish(time.Second)
}

// warn logs at most one line a second, since diallers try often. Connections
// that were merely given up are not worth one.
func (p *Port) warn(message, addr string, err error) {
	if now := time.Now().Unix(); !abandoned(err) && p.lastWarned.Swap(now) != now {
		p.cfg.Log.Warn(message, "addr", addr, "error", err)
	}
}
