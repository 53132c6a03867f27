package server

import (
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/protocol/script"
	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/threads"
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
	// Users, if set, returns those who may log in, as a connection must before it is served.
	Users func() access.Users
	Log   *slog.Logger
}

// Server serves one listener.
type Server struct {
	loneRefusals loneRefusals

	cfg      Config
	born     time.Time
	host     atomic.Pointer[Backend]
	observer *observe.Observer // set before host is
	attached chan struct{}     // closed once host is set
	unread   replies
	unparsed halfSent
	scripts  script.Library
	audience audience
	slow     slowLog
	gate     overload.Gate
	turns    turns
	vain     vainLine
	crowd    crowdLine
	// loadsRested is how long bulk loads have given way, in all.
	loadsRested atomic.Int64
	// allowed is what the reads in hand may bring of small values, and pieces has the
	// free turns to fetch large ones.
	allowed budget
	pieces  chan *socket.Poller
	// decided is the room that decisions have taken for long replies.
	decided atomic.Int64
	// handshakes has one line for every two threads.
	handshakes []socket.Turns
	// abandon is closed when unfinished commands are no longer waited for.
	abandon chan struct{}
	running sync.WaitGroup
	// open is the size of conns, for those without the lock.
	open atomic.Int32

	mu       sync.Mutex // guards the rest
	backlog  *backlog   // nil before Listen
	conns    map[*conn]struct{}
	accepted int64
	rejected int64
	closed   bool
	// countedAt is the uptime when accepted was last a multiple of crowdConnections.
	countedAt time.Duration
}

// New returns a Server with no listener. Until Attach, it sends clients elsewhere.
func New(cfg Config) *Server {
	s := &Server{
		cfg: cfg, born: time.Now(), conns: map[*conn]struct{}{},
		abandon: make(chan struct{}), attached: make(chan struct{}), pieces: make(chan *socket.Poller, piecesAtOnce),
	}
	s.audience.init()
	s.vain.turn, s.crowd.turn = make(chan struct{}, 1), make(chan struct{}, 1)
	for range piecesAtOnce {
		s.pieces <- new(socket.Poller)
	}
	s.unread.limit = min(max(cfg.MemoryLimit/16, minBudgetBytes), maxBudgetBytes)
	s.unparsed.limit, s.allowed.limit = s.unread.limit, allowanceBudget
	s.handshakes = make([]socket.Turns, (threads.Most()+1)/2)
	for i := range s.handshakes {
		s.handshakes[i].CatchUp = handshakesInARow
	}
	if err := socket.ReserveDescriptors(min(s.MaxClients(), maxReservedFiles)); err != nil {
		cfg.Log.Warn("cannot reserve file descriptors, so the first crowd of clients may wait", "error", err)
	}
	go s.watch()
	if cfg.Users != nil {
		go s.followUsers()
	}
	return s
}

// Listen serves l, in the background, until Close.
func (s *Server) Listen(l *net.TCPListener) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		_ = l.Close()
		return
	}
	socket.StampArrivals(l)
	b := &backlog{TCPListener: l, pauses: s.pauses, arrival: s.pauses()}
	s.backlog = b
	go socket.Accept(b, s.cfg.Log, func(raw net.Conn) { s.admit(raw, b.arrival) })
}

// Listening reports whether Listen has been called.
func (s *Server) Listening() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backlog != nil
}

// Attach gives the Server its node.
func (s *Server) Attach(h Backend, o *observe.Observer) {
	s.observer = o
	s.host.Store(&h)
	close(s.attached)
}

// Attached reports whether the Server has its node.
func (s *Server) Attached() bool { return s.host.Load() != nil }

func (s *Server) admit(raw net.Conn, pauses uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	most := s.MaxClients()
	full := len(s.conns) >= most
	s.accepted++
	s.watchForCrowd()
	if full {
		s.rejected++
	}
	if s.closed || len(s.conns) >= most+maxTurningAway {
		_ = raw.Close()
		return
	}
	c := newConn(s, raw, s.accepted)
	c.arrival.unread.Store(pauses)
	s.conns[c] = struct{}{}
	s.open.Add(1)
	s.running.Go(func() {
		growStack()
		c.serve(full)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, c)
		s.open.Add(-1)
	})
}

// watchForCrowd asks for more threads before the processors' load shows the need. It needs s.mu.
func (s *Server) watchForCrowd() {
	if s.accepted%crowdConnections != 0 {
		return
	}
	now := s.uptime()
	if now-s.countedAt < crowdWithin {
		threads.Behind()
	}
	s.countedAt = now
}

// growStack grows a new goroutine's stack while that is empty. Left to its first command, Go
// would copy the stack at each doubling, and adjust every frame on it.
//
//go:noinline
func growStack() {
	var room [commandStackBytes]byte
	runtime.KeepAlive(&room)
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
	s.mu.Lock()
	if s.backlog != nil {
		_ = s.backlog.Close()
	}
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
