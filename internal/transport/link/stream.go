package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// Dial opens a stream, an ordinary connection, to the node at addr. It works before
// either node has joined a cluster. To save a round trip it does not wait for the
// node's answer, so a refusal is the error of the first Read.
func (p *Port) Dial(ctx context.Context, addr string, kind Kind) (net.Conn, error) {
	c, err := p.sayHello(ctx, addr, kind)
	if err != nil {
		return nil, err
	}
	return answerPending{c.Conn, sync.OnceValue(func() error {
		if _, err := readHello(c); err != nil {
			return fmt.Errorf("peer %s: %w", addr, err)
		}
		return nil
	})}, nil
}

// DialSocket is Dial for a stream that is to be served as a socket. It waits for the answer.
func (p *Port) DialSocket(ctx context.Context, addr string, kind Kind) (*socket.Conn, error) {
	c, err := p.sayHello(ctx, addr, kind)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, c.Abort)()
	if _, err := readHello(c); err != nil {
		c.Abort()
		return nil, fmt.Errorf("peer %s: %w", addr, err)
	}
	return c, nil
}

// Socket returns the socket of a stream that a Port's listener has accepted.
func Socket(stream net.Conn) *socket.Conn { return stream.(accepted).socket }

type accepted struct {
	net.Conn
	socket *socket.Conn
}

func (p *Port) sayHello(ctx context.Context, addr string, kind Kind) (*socket.Conn, error) {
	raw, err := p.cfg.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	c := socket.New(raw)
	if err = p.secure(ctx, c, tls.Client); err == nil {
		_, err = c.Write(p.hello(kind).encode())
	}
	if err != nil {
		c.Abort()
		return nil, fmt.Errorf("peer %s: %w", addr, err)
	}
	return c, nil
}

// answerPending is a stream that begins with the other end's hello.
type answerPending struct {
	net.Conn
	readAnswer func() error
}

func (c answerPending) Read(p []byte) (int, error) {
	if err := c.readAnswer(); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// exchange sends a hello and waits for the answer.
func exchange(ctx context.Context, c *socket.Conn, ours hello) (theirs hello, err error) {
	stop := context.AfterFunc(ctx, c.Abort)
	if _, err = c.Write(ours.encode()); err == nil {
		theirs, err = readHello(c)
	}
	if !stop() {
		return theirs, ctx.Err()
	}
	return theirs, err
}

// Listen returns the streams of one kind. Once the listener is closed they are
// refused, until Listen is called again.
func (p *Port) Listen(kind Kind) net.Listener {
	l := &streamListener{addr: p.listener.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	l.stop = sync.OnceFunc(func() {
		p.streams.CompareAndDelete(kind, l)
		close(l.closed)
	})
	p.streams.Store(kind, l)
	return l
}

type streamListener struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	stop   func()
}

func (l *streamListener) offer(c *socket.Conn, ours hello) {
	if _, err := c.Write(ours.encode()); err != nil {
		c.Abort()
		return
	}
	select {
	case l.conns <- accepted{c.Conn, c}:
	case <-l.closed:
		c.Abort()
	}
}

func (l *streamListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *streamListener) Addr() net.Addr { return l.addr }

func (l *streamListener) Close() error {
	l.stop()
	return nil
}

// abandoned reports whether err says only that one end gave the connection up.
func abandoned(err error) bool {
	for _, kind := range []error{io.EOF, net.ErrClosed, context.Canceled, context.DeadlineExceeded, syscall.ECONNRESET, syscall.EPIPE} {
		if errors.Is(err, kind) {
			return true
		}
	}
	return false
}
