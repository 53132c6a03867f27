// Package rawresp gives tests bare RESP connections: no retries, no routing, no
// idea of tokens.
package rawresp

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Conn is one connection. After an error it must be closed.
type Conn struct {
	net.Conn
	Replies *resp.Reader
}

// bufferBytes is small, since one test may open thousands of connections at once.
const bufferBytes = 4 << 10

// Wrap takes over a connection.
func Wrap(c net.Conn) *Conn { return &Conn{c, resp.NewReaderSize(c, bufferBytes)} }

// Send writes the commands, and allows so long for that and for their replies.
func (c *Conn) Send(wait time.Duration, commands ...[]string) error {
	var out []byte
	for _, words := range commands {
		out = resp.AppendCommand(out, words...)
	}
	err := c.SetDeadline(time.Now().Add(wait))
	if err == nil {
		_, err = c.Write(out)
	}
	return err
}

// Do sends one command and returns its reply, which may be an error reply.
func (c *Conn) Do(wait time.Duration, words ...string) (resp.Value, error) {
	if err := c.Send(wait, words); err != nil {
		return resp.Value{}, err
	}
	return c.Replies.Read()
}

// Pool keeps idle connections by address. The zero Pool is for a cluster without keys.
type Pool struct {
	TLS      *tls.Config
	Password string

	mu   sync.Mutex
	idle map[string][]*Conn
}

// Dial returns a new connection.
func (p *Pool) Dial(addr string, wait time.Duration) (*Conn, error) {
	raw, err := net.DialTimeout("tcp", addr, wait)
	if err != nil {
		return nil, err
	}
	if p.TLS == nil {
		return Wrap(raw), nil
	}
	config := p.TLS.Clone()
	config.ServerName, _, _ = net.SplitHostPort(addr)
	c := Wrap(tls.Client(raw, config))
	reply, err := c.Do(wait, "AUTH", p.Password)
	if err = errors.Join(err, reply.Err()); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Take returns an idle connection, or else a new one.
func (p *Pool) Take(addr string, wait time.Duration) (*Conn, error) {
	p.mu.Lock()
	if idle := p.idle[addr]; len(idle) > 0 {
		defer p.mu.Unlock()
		p.idle[addr] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	p.mu.Unlock()
	return p.Dial(addr, wait)
}

// Give keeps a connection that is owed no reply.
func (p *Pool) Give(addr string, c *Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.idle == nil {
		p.idle = map[string][]*Conn{}
	}
	p.idle[addr] = append(p.idle[addr], c)
}

// Forget closes the idle connections to a process that has ended.
func (p *Pool) Forget(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.drop(addr)
}

// Close closes every idle connection.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr := range p.idle {
		p.drop(addr)
	}
}

func (p *Pool) drop(addr string) {
	for _, c := range p.idle[addr] {
		c.Close()
	}
	delete(p.idle, addr)
}

// NewID makes a write's ID on a clock that is off by so much.
func NewID(off time.Duration) string {
	return fmt.Sprintf("%d-%016x", time.Now().Add(off).UnixMicro(), rand.Uint64())
}
