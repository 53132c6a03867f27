package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// spread is how a server's calls are divided.
type spread struct {
	// spares is how many of the spare lanes are wanted.
	spares atomic.Uint32
	rate   atomic.Int64 // of its commands, a second, smoothed

	// The watcher owns the rest: the commands since the last sweep.
	commands int
	dialAt   instant
}

// connFor returns the connection for a call on lane l. Calls with one draw get the same.
func (s *server) connFor(l lane, draw *uint32) *conn {
	if spares := s.spread.spares.Load(); spares > 0 && l == mainLane {
		if *draw == 0 {
			*draw = rand.Uint32()
		}
		if i := lane(*draw % (spares + 1)); i > 0 {
			if c := s.lanes[spareLane+i-1].conn.Load(); c != nil && c.greeted.Load() && c.works() {
				return c
			}
		}
	}
	return s.conn(l)
}

// respread follows the server's rate over the time since the last sweep, and dials the
// spare connections that it lacks. Only the watcher calls it.
func (s *server) respread(took time.Duration, now instant) {
	p := &s.spread
	rate := (3*p.rate.Load() + int64(float64(p.commands)/took.Seconds())) / 4
	p.rate.Store(rate)
	p.commands = 0
	spares := min(uint32(rate/laneRate), uint32(lanes-spareLane))
	p.spares.Store(spares)
	if now < p.dialAt || s.down.Load() {
		return
	}
	for l := spareLane; l < spareLane+lane(spares); l++ {
		state := &s.lanes[l]
		if c := state.conn.Load(); c == nil || !c.works() {
			p.dialAt = now + spareRedial
			state.trip.Store(s.lanes[mainLane].trip.Load())
			c = newConn(s, state)
			c.spare = true
			state.conn.Store(c)
			c.start(now)
		}
	}
}

// takeCommands returns how many commands have been queued since it was last called.
func (c *conn) takeCommands() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, c.commands = c.commands, 0
	return n
}

// speaksForServer reports whether the connection's failure counts against its server. One
// that has all the clients it can take may refuse a spare connection, and serve the others.
func (c *conn) speaksForServer() bool { return !c.replaced() && (!c.spare || c.greeted.Load()) }
