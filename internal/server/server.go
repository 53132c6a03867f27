// Package server answers clients in the Redis protocol, RESP2 and RESP3.
//
// Each connection has one goroutine, which reads and parses. WP.* commands go
// to the host a pipeline at a time and run concurrently, and whichever
// goroutine finishes them writes the replies, in order. Plain commands share
// the connection's session, so its goroutine runs them one after another.
package server

import (
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// Config is what a Server is made from.
type Config struct {
	// MaxClients is the most connections that are served at once.
	MaxClients int
	// MemoryLimit is the node's. Connections' buffers are bounded in proportion.
	MemoryLimit int64
	// TLS, if set, returns the settings for each new connection.
	TLS func() *tls.Config
	// CheckPassword, if set, must accept a connection's AUTH before it is served.
	CheckPassword func(password []byte) bool
	Log           *slog.Logger
}

// Server serves one listener.
type Server struct {
	cfg              Config
	listener         net.Listener
	born             time.Time
	host             atomic.Pointer[host.Host]
	observer         *observe.Observer // set before host is
	unread, unparsed budget
	// abandon is closed when unfinished commands are no longer waited for.
	abandon chan struct{}
	running sync.WaitGroup

	mu       sync.Mutex // guards the rest
	conns    map[*conn]struct{}
	accepted int64
	rejected int64
	closed   bool
}

// New serves l until Close. Until Attach, it sends clients elsewhere.
func New(l net.Listener, cfg Config) *Server {
	s := &Server{cfg: cfg, listener: l, born: time.Now(), abandon: make(chan struct{}), conns: map[*conn]struct{}{}}
	s.unread.limit = min(max(cfg.MemoryLimit/4, minBudgetBytes), maxBudgetBytes)
	s.unparsed.limit = s.unread.limit
	go socket.Accept(l, cfg.Log, s.admit)
	go s.watch()
	return s
}

// Attach gives the Server its node.
func (s *Server) Attach(h *host.Host, o *observe.Observer) {
	s.observer = o
	s.host.Store(h)
}

// Attached reports whether the Server has its node.
func (s *Server) Attached() bool { return s.host.Load() != nil }

func (s *Server) admit(raw net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	full := len(s.conns) >= s.cfg.MaxClients
	if s.accepted++; full {
		s.rejected++
	}
	if s.closed || len(s.conns) >= s.cfg.MaxClients+maxTurningAway {
		_ = raw.Close()
		return
	}
	c := newConn(s, raw, s.accepted)
	s.conns[c] = struct{}{}
	s.running.Go(func() {
		c.serve(full)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, c)
	})
}

func (s *Server) each(f func(*conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		f(c)
	}
}

// Close stops taking commands, gives those in hand up to grace to finish and
// be sent, and closes every connection.
func (s *Server) Close(grace time.Duration) {
	_ = s.listener.Close()
	s.mu.Lock()
	again := s.closed
	s.closed = true
	s.mu.Unlock()
	if again {
		return
	}
	s.each(func(c *conn) { c.sock.StopReading() })
	finished := make(chan struct{})
	go func() {
		s.running.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(grace):
	}
	close(s.abandon)
	s.each(func(c *conn) { c.sock.Abort() })
}
