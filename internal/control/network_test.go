package control_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

// network joins agents by pipes, so that tests can run on synctest's clock.
type network struct {
	mu        sync.Mutex
	listeners map[string]*listener // by address and kind
	// sides parts addresses: traffic between different sides is silently held.
	sides map[string]int
	// sought marks addresses that a data path is redialling.
	sought sync.Map
}

func (n *network) part(side int, addrs ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, addr := range addrs {
		n.sides[addr] = side
	}
}

func (n *network) side(addr string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.sides[addr]
}

// await returns once traffic can pass, or false if done is closed first.
func (n *network) await(from, to string, done <-chan struct{}) bool {
	for {
		n.mu.Lock()
		open := n.sides[from] == n.sides[to]
		n.mu.Unlock()
		if open {
			return true
		}
		select {
		case <-done:
			return false
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// port is one process's end of the network. When ctx ends, it has crashed.
type port struct {
	*network
	ctx  context.Context
	addr string
}

type listener struct {
	port
	conns chan net.Conn
	close context.CancelFunc
}

func (p port) Listen(kind link.Kind) net.Listener {
	l := &listener{port: p, conns: make(chan net.Conn)}
	l.ctx, l.close = context.WithCancel(p.ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listeners[p.addr+string(kind)] = l
	return l
}

func (p port) Dial(ctx context.Context, addr string, kind link.Kind) (net.Conn, error) {
	if !p.await(p.addr, addr, ctx.Done()) {
		return nil, ctx.Err()
	}
	p.mu.Lock()
	l := p.listeners[addr+string(kind)]
	p.mu.Unlock()
	refused := errors.New("connection refused")
	if l == nil || p.ctx.Err() != nil {
		return nil, refused
	}
	ours, near := net.Pipe()
	far, theirs := net.Pipe()
	select {
	case l.conns <- theirs:
	case <-l.ctx.Done():
		return nil, refused
	}
	alive, end := context.WithCancel(p.ctx)
	context.AfterFunc(l.ctx, end)
	context.AfterFunc(alive, func() { near.Close(); far.Close() })
	carry := func(from, to net.Conn) {
		defer end()
		for buffer := make([]byte, 4096); ; {
			n, err := from.Read(buffer)
			if err != nil || !p.await(p.addr, addr, alive.Done()) {
				return
			}
			if _, err := to.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	go carry(near, far)
	go carry(far, near)
	return ours, nil
}

func (p port) Sought() bool {
	_, ok := p.sought.Load(p.addr)
	return ok
}

func (port) Prepare(topology.NodeID, *topology.Map) {}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return nil
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Name: l.addr} }
