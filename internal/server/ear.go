package server

import (
	"errors"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

var errFellBehind = errors.New("it has left too much unread")

// ear is a connection as a member of the audience. Its pushes go between replies, and never ahead of one that
// was begun earlier: an invalidation must follow the read that it is about. So they wait while it has input in hand.
type ear struct {
	conn *pipeline

	// The audience's lock guards these. Only the connection's goroutine changes subscriptions.
	version       resp.Version
	subscriptions [subscriptionKinds]map[string]*membership
	tracking      *tracking
	batch         *socket.Buffer
	batchBytes    int

	// joining are the subscriptions that it has yet to be answered for. The connection's goroutine owns them.
	joining    []joining
	unanswered [subscriptionKinds]int

	mu      sync.Mutex // guards the rest
	holding bool
	held    []byte
}

// listening returns the connection's ear, which it makes if need be.
func (c *plainSession) listening() *ear {
	if c.ear == nil {
		c.ear = &ear{conn: c.pipeline, version: c.version, holding: true}
	}
	return c.ear
}

func (e *ear) beginBatch() { e.batch = socket.NewBufferFor(e.batchBytes) }

// endBatch needs the audience's lock, so that no push follows the reply to an UNSUBSCRIBE.
func (e *ear) endBatch() {
	b := e.batch
	e.batch, e.batchBytes = nil, len(b.B)
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.holding {
		e.queue(b)
		return
	}
	if len(e.held) > maxUnheardBytes {
		e.cutOff(errFellBehind)
	} else {
		e.held = append(e.held, b.B...)
	}
	b.Free()
}

// queue puts pushes behind the replies that are owed. It needs e.mu.
func (e *ear) queue(b *socket.Buffer) {
	c := e.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pending.n == 0 {
		c.sock.Queue(b)
		return
	}
	r := newRequest(text)
	r.buf = append(r.buf, b.B...)
	c.pending.push(r)
	b.Free()
}

func (e *ear) send() {
	c := e.conn
	if c.send(); c.backedUp() || c.sock.Queued() > maxUnheardBytes {
		e.cutOff(errFellBehind)
	}
}

func (e *ear) cutOff(why error) {
	if c := e.conn; !c.sock.Aborted() {
		go c.server.cfg.Log.Info("closed a client that would miss messages or invalidations", "addr", c.addr, "why", why)
		c.sock.Abort()
	}
}

// hold precedes the connection's input, and release follows it once all its replies are in line.
func (e *ear) hold() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.holding = true
}

func (e *ear) release() {
	e.mu.Lock()
	held := e.held
	if e.holding, e.held = false, nil; len(held) > 0 {
		b := socket.NewBufferFor(len(held))
		b.B = append(b.B, held...)
		e.queue(b)
	}
	e.mu.Unlock()
	if len(held) > 0 {
		e.send()
	}
}

// catchUp puts the pushes that have waited behind the replies so far. It needs the audience's lock.
func (e *ear) catchUp() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.conn.out, e.held = append(e.conn.out, e.held...), nil
}

// leaveAudience ends the connection's subscriptions and its tracking, in silence.
func (c *plainSession) leaveAudience() {
	e, a := c.ear, &c.server.audience
	if e == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for kind := range e.subscriptions {
		for name := range e.subscriptions[kind] {
			a.unsubscribe(e, subscriptionKind(kind), name)
		}
	}
	a.untrack(e)
	c.ear = nil
}

// changeEarsVersion precedes the reply to a HELLO.
func (c *plainSession) changeEarsVersion(to resp.Version) error {
	e, a := c.ear, &c.server.audience
	a.mu.Lock()
	defer a.mu.Unlock()
	if e.tracking != nil {
		return errors.New("ERR turn CLIENT TRACKING off before leaving RESP3")
	}
	e.catchUp()
	e.version = to
	return nil
}
