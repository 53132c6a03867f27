package faults

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/resp"
)

// conn is a bare RESP connection: no retries, no routing, no idea of tokens.
type conn struct {
	net.Conn
	replies *resp.Reader
}

func (c *conn) send(wait time.Duration, commands ...[]string) error {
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

func (c *conn) do(wait time.Duration, words ...string) (resp.Value, error) {
	if err := c.send(wait, words); err != nil {
		return resp.Value{}, err
	}
	return c.replies.Read()
}

// pipeline sends the commands at once, and returns their replies.
func (c *conn) pipeline(commands [][]string) ([]resp.Value, error) {
	err := c.send(patience, commands...)
	replies := make([]resp.Value, len(commands))
	for i := 0; i < len(replies) && err == nil; i++ {
		replies[i], err = c.replies.Read()
	}
	return replies, err
}

// exchange sends encoded commands, and returns all their replies unparsed.
func (c *conn) exchange(commands []byte) (replies []byte, err error) {
	const end = "end of the replies"
	if _, err = c.Write(resp.AppendCommand(commands, "ECHO", end)); err != nil {
		return nil, err
	}
	for buf := make([]byte, 16<<10); err == nil && !bytes.HasSuffix(replies, []byte(end+"\r\n")); {
		var n int
		n, err = c.Read(buf)
		replies = append(replies, buf[:n]...)
	}
	return replies, err
}

// pool keeps idle connections by address.
type pool struct {
	tls      *tls.Config
	password string

	mu   sync.Mutex
	idle map[string][]*conn
}

func (p *pool) dial(addr string, wait time.Duration) (*conn, error) {
	raw, err := net.DialTimeout("tcp", addr, wait)
	if err != nil {
		return nil, err
	}
	if p.tls == nil {
		return &conn{raw, resp.NewReader(raw)}, nil
	}
	config := p.tls.Clone()
	config.ServerName, _, _ = net.SplitHostPort(addr)
	raw = tls.Client(raw, config)
	c := &conn{raw, resp.NewReader(raw)}
	reply, err := c.do(wait, "AUTH", p.password)
	if err = errors.Join(err, reply.Err()); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (p *pool) take(addr string, wait time.Duration) (*conn, error) {
	p.mu.Lock()
	if idle := p.idle[addr]; len(idle) > 0 {
		defer p.mu.Unlock()
		p.idle[addr] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	p.mu.Unlock()
	return p.dial(addr, wait)
}

func (p *pool) give(addr string, c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle[addr] = append(p.idle[addr], c)
}

// forget closes the idle connections to a process that has ended.
func (p *pool) forget(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle[addr] {
		c.Close()
	}
	delete(p.idle, addr)
}

// silent is the outcome of a call that got no reply.
const silent = "silent"

// outcome is empty for success, and otherwise silent or the error's prefix.
func outcome(reply resp.Value, err error) string {
	if err != nil {
		return silent
	}
	if reply.Kind != resp.Error {
		return ""
	}
	prefix, _, _ := strings.Cut(string(reply.Text), " ")
	return prefix
}

func retryable(outcome string) bool {
	return outcome == silent || outcome == "TRYAGAIN" || outcome == "BUSY"
}

// newID makes a write's ID on a clock that is off by so much.
func newID(off time.Duration) string {
	return fmt.Sprintf("%d-%016x", time.Now().Add(off).UnixMicro(), rand.Uint64())
}
