package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// lane is one of the connections to a server.
type lane uint8

const (
	// mainLane takes reads and writes together, for the largest batches. A
	// command that waits is overtaken, and holds nobody up.
	mainLane  lane = iota
	probeLane      // PING only, to tell a silent server from a waiting read
	bulkLane       // large values, which would hold others up; dialled when needed
	lanes
)

// bulkBytes is the size from which a value is written on bulkLane.
const bulkBytes = 32 << 10

// redialPause spaces out attempts to connect to a server that has just failed.
const redialPause = 20 * time.Millisecond

// server is the connections to one address, and what is known of its health.
type server struct {
	client   *Client
	addr     string
	resolved atomic.Value    // string: addr as ip:port, once connected
	life     context.Context // ends when the server leaves the map, or at Close
	retire   context.CancelFunc

	conns   [lanes]atomic.Pointer[conn]
	dialing sync.Mutex // guards stores to conns

	heard    atomicDuration // when bytes last came on any lane
	rtt      atomicDuration // the smoothed wait for bytes
	stall    atomicDuration // the longest wait for bytes of late; the watcher lets it fade
	distance atomicDuration // the quickest round trip yet, for a server that is far off
	queueing atomicDuration // the smoothed excess of round trips over distance
	brokeAt  atomicDuration // when a connection last failed
	// away keeps new calls off the server. Anyone may set it; the watcher clears
	// it once the server answers, has rested, and refusedUntil has passed.
	away         atomic.Bool
	refusedUntil atomicDuration
	// answers says that a server that is away only rests.
	answers atomic.Bool
	// unreachable says that it broke or was long silent, and has not been ready since.
	unreachable atomic.Bool

	watch serverWatch // belongs to the watcher
}

func (c *Client) newServer(addr string) *server {
	s := &server{client: c, addr: addr}
	s.life, s.retire = context.WithCancel(c.life)
	return s
}

func (s *server) sharesHost(other *server) bool {
	ours, _, _ := net.SplitHostPort(s.addr)
	theirs, _, _ := net.SplitHostPort(other.addr)
	return ours == theirs
}

// conn returns the lane's connection, making a new one if it has none that works.
func (s *server) conn(l lane) *conn {
	if c := s.conns[l].Load(); c != nil && c.life.Err() == nil {
		return c
	}
	s.dialing.Lock()
	defer s.dialing.Unlock()
	c := s.conns[l].Load()
	if c == nil || c.life.Err() != nil {
		var delay time.Duration
		if at := s.brokeAt.Load(); at != 0 {
			delay = at + redialPause - s.client.clock.now()
		}
		c = newConn(s, delay)
		s.conns[l].Store(c)
	}
	return c
}

// warm connects ahead of need.
func (s *server) warm() {
	for l := range bulkLane {
		s.conn(l)
	}
}

// measured takes one wait for bytes into the smoothed figure. It is a round
// trip if the connection was idle before.
func (s *server) measured(wait time.Duration, roundTrip bool) {
	if roundTrip {
		s.reachedIn(wait)
	}
	if wait > s.stall.Load() {
		s.stall.Store(min(wait, maxPatience))
	}
	s.rtt.average(wait, 16)
}

func (s *server) reachedIn(trip time.Duration) {
	if least := s.distance.Load(); trip > 0 && (least == 0 || trip < least) {
		s.distance.Store(trip)
	}
}

// setAside keeps new calls off the server until it is seen to answer.
func (s *server) setAside() {
	s.answers.Store(false)
	if !s.away.Swap(true) && s.life.Err() == nil {
		s.client.counters.failovers.Add(1)
	}
}

func (s *server) avoidFor(d time.Duration) {
	s.refusedUntil.Store(s.client.clock.now() + d)
	s.setAside()
}

// broke records that a connection has failed.
func (s *server) broke() {
	s.brokeAt.Store(s.client.clock.now())
	s.unreachable.Store(true)
	s.setAside()
	signal(s.client.stale)
}
