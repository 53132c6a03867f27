package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/resp"
)

const (
	dialTimeout = 2 * time.Second
	// maxUnsentBytes and maxQueuedCalls bound what piles up for a slow server.
	maxUnsentBytes = 64 << 20
	maxQueuedCalls = 1 << 18
)

var (
	errTimeout = fmt.Errorf("%w in time", ErrUnavailable)
	errBacklog = fmt.Errorf("%w: too many commands are waiting for one server", ErrBusy)
)

var unordered = resp.AppendCommand(nil, "WP.UNORDERED")

// conn is one pipelined connection. It takes calls from the moment it is made,
// while it still dials, and is never used again once it has failed.
//
// Callers append to out and queue. One goroutine writes out whenever it has
// anything, and another matches replies with the head of queue.
type conn struct {
	server *server
	life   context.Context // ends, with the cause, when the connection fails
	cancel context.CancelCauseFunc
	wake   chan struct{}
	// waiting is when the queue last filled or bytes last came; 0 if it is empty.
	waiting atomicDuration
	readAt  instant // when bytes last came; belongs to the reader

	mu sync.Mutex
	outgoing
	queue []*call // queue[next:] await replies
	next  int
	// later holds the calls that were overtaken, by the number that the server
	// gives them; laters counts them.
	later  map[int64]*call
	laters int64
	err    error
}

// newConn starts to connect after a delay.
func newConn(s *server, delay time.Duration) *conn {
	c := &conn{server: s, wake: make(chan struct{}, 1), later: map[int64]*call{}}
	c.life, c.cancel = context.WithCancelCause(s.life)
	if !s.client.spawn(func() { c.fail(c.serve(delay)) }) {
		c.err = ErrClosed
	}
	return c
}

// sendAll queues those of the calls that are bound for c.
func (c *conn) sendAll(calls []call, now instant) {
	c.mu.Lock()
	for i := range calls {
		if cmd := &calls[i]; cmd.conn == c {
			cmd.conn = nil
			if err := c.push(cmd, now); err != nil {
				cmd.settle(&reply{err: err, from: c.server})
			}
		}
	}
	c.wakeIfDue(now)
	c.mu.Unlock()
}

// send queues one call of a shared batch, and reports whether it could.
func (c *conn) send(cmd *call, now instant) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.wakeIfDue(now)
	return c.push(cmd, now) == nil
}

func (c *conn) push(cmd *call, now instant) error {
	switch {
	case c.err != nil:
		return c.err
	case len(c.out) > maxUnsentBytes || len(c.queue)-c.next > maxQueuedCalls:
		return errBacklog
	case len(c.queue)+len(c.later) == 0:
		c.waiting.Store(max(now, 1))
	}
	c.out, c.unsent = append(c.out, cmd.text...), c.unsent+1
	c.queue = append(c.queue, cmd)
	return nil
}

// inLine stands for the oldest call that has not been overtaken.
const inLine = -1

// take removes an overtaken call, or the one inLine. It returns nil if there is none.
func (c *conn) take(number int64) (cmd *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if number == inLine {
		cmd = c.pop()
	} else {
		cmd = c.later[number]
		delete(c.later, number)
	}
	c.wakeIfDue(c.readAt)
	if len(c.queue)+len(c.later) == 0 {
		c.waiting.Store(0)
	}
	return cmd
}

// putOff records that the oldest call has been overtaken.
func (c *conn) putOff() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cmd := c.pop(); cmd != nil {
		c.later[c.laters] = cmd
		c.laters++
	}
}

func (c *conn) pop() *call {
	if len(c.queue) == 0 {
		return nil
	}
	cmd := c.queue[c.next]
	c.queue[c.next] = nil
	if c.next++; 2*c.next >= len(c.queue) {
		n := copy(c.queue, c.queue[c.next:])
		clear(c.queue[n:])
		c.queue, c.next = c.queue[:n], 0
	}
	return cmd
}

// outstanding returns the unsettled calls that match. It marks their batches
// shared, so that the pointers stay good.
func (c *conn) outstanding(match func(cmd *call) bool) (calls []*call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cmd := range c.unanswered() {
		if !cmd.settled.Load() && match(cmd) {
			cmd.batch.shared.Store(true)
			calls = append(calls, cmd)
		}
	}
	return calls
}

func (c *conn) unanswered() []*call {
	return append(slices.Collect(maps.Values(c.later)), c.queue[c.next:]...)
}

// fail settles every queued call with the reason why the connection ended.
func (c *conn) fail(err error) {
	c.cancel(err)
	switch err = context.Cause(c.life); {
	case c.server.client.life.Err() != nil:
		err = ErrClosed
	case !errors.Is(err, ErrAuth):
		// A server's reason is kept as text: this is no answer to any one call.
		err = fmt.Errorf("%w: %s: %s", ErrUnavailable, c.server.addr, err.Error())
	}
	c.server.broke()
	c.mu.Lock()
	calls := c.unanswered()
	c.err, c.queue, c.next, c.later, c.out = err, nil, 0, nil, nil
	c.waiting.Store(0)
	c.mu.Unlock()
	for _, cmd := range calls {
		cmd.settle(&reply{err: err, from: c.server})
	}
}

// serve connects, and then reads replies until the connection fails.
func (c *conn) serve(delay time.Duration) error {
	sleep(c.life, delay)
	opts := &c.server.client.opts
	ctx, cancel := context.WithTimeout(c.life, dialTimeout)
	socket, err := opts.DialContext(ctx, "tcp", c.server.addr)
	cancel()
	if err != nil {
		return err
	}
	raw := socket
	context.AfterFunc(c.life, func() { _ = raw.Close() })
	if tcp, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
		c.server.resolved.Store(tcp.String())
	}
	if opts.TLS != nil {
		config := opts.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(c.server.addr)
		}
		socket = tls.Client(socket, config)
	}
	in := resp.NewReader(listener{socket, c})
	if opts.Password != "" {
		if err := c.authenticate(socket, in, opts.Password); err != nil {
			return err
		}
	}
	if _, err := socket.Write(unordered); err != nil {
		return err
	}
	c.server.client.spawn(func() { c.cancel(c.writeLoop(socket)) })
	if err := c.readOK(in); err != nil {
		return err
	}
	return c.readLoop(in)
}

func (c *conn) authenticate(socket net.Conn, in *resp.Reader, password string) error {
	if _, err := socket.Write(resp.AppendCommand(nil, "AUTH", password)); err != nil {
		return err
	}
	return c.readOK(in)
}

// readOK reads the reply to a greeting, which says why if the server will not
// take the connection.
func (c *conn) readOK(in *resp.Reader) error {
	var r reply
	if err := c.readReply(in, &r); err != nil {
		return err
	}
	return r.err
}

func (c *conn) readLoop(in *resp.Reader) error {
	var r reply
	for number := int64(inLine); ; {
		// The call stays queued until its whole reply is here, so that it is
		// resent if the server stops halfway.
		if err := c.readReply(in, &r); err != nil {
			return err
		}
		if r.status && string(r.head) == "LATER" {
			c.putOff()
			continue
		}
		if digits, now := bytes.CutPrefix(r.head, []byte("NOW ")); r.status && now {
			number, _ = resp.ParseInt(digits)
			continue
		}
		cmd := c.take(number)
		if number = inLine; cmd == nil {
			return errors.Join(errors.New("a reply came that nothing asked for"), r.err)
		}
		cmd.settle(&r)
		clear(r.rest)
	}
}

// readReply reads one reply into r, reusing its slices.
func (c *conn) readReply(in *resp.Reader, r *reply) error {
	*r = reply{head: r.head[:0], rest: r.rest[:0], from: c.server}
	top, err := in.Next()
	if err != nil {
		return err
	}
	switch top.Kind {
	case resp.Error:
		refusal := newServerError(c.server.addr, top.Text)
		c.server.client.counters.refused(refusal.Prefix)
		r.err = refusal
	case resp.Array:
		for i := range top.Int {
			elem, err := in.Next()
			if err == nil && i == 0 && elem.Kind == resp.Bulk {
				r.head = append(r.head, elem.Text...)
				continue
			}
			if err == nil {
				elem, err = in.Finish(elem)
			}
			if err != nil {
				return err
			}
			r.rest = append(r.rest, elem)
		}
	case resp.Bulk, resp.Simple:
		r.head, r.status = append(r.head, top.Text...), top.Kind == resp.Simple
	default:
		_, err = in.Finish(top)
	}
	return err
}

// listener notes the time whenever bytes arrive.
type listener struct {
	net.Conn
	conn *conn
}

func (l listener) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	if c := l.conn; n > 0 {
		now := max(c.server.client.clock.now(), 1)
		if since := c.waiting.Load(); since != 0 {
			c.server.measured(now-since, since != c.readAt)
			c.waiting.Store(now)
		}
		c.readAt = now
		c.server.heard.Store(now)
	}
	return n, err
}
