package server

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A bulk load takes all the processors that it is given, at every replica of every region. So a connection that
// only writes, on and on, is a loader, and goes only as fast as leaves other connections' calls about as quick as
// they were. With no such calls it is not slowed at all. See journal/decisions/speed/a-bulk-load-gives-way.md.

// loader tells whether a connection is one.
type loader struct {
	// onlyWrites says that its calls are not those that loaders give way to.
	onlyWrites atomic.Bool

	// The connection's goroutine owns the rest. Writes counts those since its last read.
	writes  int
	lastKey uint64
}

// paceIfLoading precedes a command.
func (c *conn) paceIfLoading(cmd *command, args [][]byte) {
	switch l := &c.loader; {
	case cmd.flags&reads != 0:
		if l.writes >= loadStep {
			l.onlyWrites.Store(false)
		}
		l.writes = 0
	case cmd.flags&writes == 0:
	case l.writes < loadStep:
		if l.writes++; l.writes == loadStep {
			l.onlyWrites.Store(true)
		}
	case len(args) > 1:
		c.paceLoad(keyspace.Hash(args[1]))
	}
}

func (c *conn) paceLoad(key uint64) {
	l := &c.loader
	if key == l.lastKey { // a hot key's writes are pooled, and cost little
		return
	}
	l.lastKey = key
	if l.writes++; l.writes < loadWrites || l.writes%loadStep != 0 {
		return
	}
	now := c.server.uptime()
	dueAt := c.server.loads.nextStep(now)
	if dueAt-now < leastLoadRest {
		return
	}
	c.runLocalReads()
	c.runHeld()
	c.submit()
	rest := max(dueAt-c.server.uptime(), 0)
	c.server.loads.rested.Add(int64(rest))
	time.Sleep(rest)
	c.lap() // the wait is no command's
}

// noteTook takes the time of a call that has just ended. Any goroutine may call it.
func (c *pipeline) noteTook(cmd *command, now, took time.Duration) {
	if cmd == nil || cmd.flags&(reads|writes) == 0 {
		return
	}
	p, kind := &c.server.loads, 0
	if cmd.flags&writes != 0 {
		kind = 1
	}
	if int64(now-sampleEvery) >= p.sampledAt[kind].Load() && !c.loader.onlyWrites.Load() {
		p.sample(kind, now, took)
	}
}

// loadPace sets the speed of a Server's loaders, by samples of other calls. Reads and writes are judged apart.
type loadPace struct {
	// sampledAt is the Server's uptime at the last sample of each kind, and rested how long loaders have in all.
	sampledAt [2]atomic.Int64
	rested    atomic.Int64

	mu sync.Mutex // guards the rest
	// usual is the time that one call in slowShare exceeds, while loaders are absent or at their slowest.
	usual [2]time.Duration
	// each is the least time for one of the loaders' writes. One last asked at loadedAt, and all have paid by dueAt.
	each            float64
	loadedAt, dueAt time.Duration
}

// nextStep returns when a loader may make its next loadStep writes.
func (p *loadPace) nextStep(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.loadedAt = now
	if now-time.Duration(max(p.sampledAt[0].Load(), p.sampledAt[1].Load())) > callsEnded {
		p.each = 0
	}
	cost := loadStep * time.Duration(p.each)
	p.dueAt = min(max(p.dueAt+cost, now), now+mostLoadRest)
	return p.dueAt
}

// sample slows the loaders while over one call in slowShare is slow, and otherwise lets them speed up.
func (p *loadPace) sample(kind int, now, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	since := min(now-time.Duration(p.sampledAt[kind].Swap(int64(now))), callsEnded)
	usual, loading := &p.usual[kind], p.loadedAt != 0 && now-p.loadedAt < callsEnded
	if !loading || p.each >= float64(slowestWrite) {
		*usual = time.Duration(float64(max(*usual, loadSlack/8)) * quantileStep(took > *usual, since, usualSpan))
	}
	if loading {
		slow := float64(took) > loadFactor*float64(*usual)+float64(loadSlack)
		p.each = min(max(p.each, float64(quickestWrite))*quantileStep(slow, since, loadSpan), float64(slowestWrite))
	}
}

// quantileStep returns a factor that rises e-fold in a span while over, and is even in the long run if one sample in slowShare is.
func quantileStep(over bool, since, span time.Duration) float64 {
	if over {
		return math.Exp(float64(since) / float64(span))
	}
	return math.Exp(-float64(since) / float64(span) / (slowShare - 1))
}
