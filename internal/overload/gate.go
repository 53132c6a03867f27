// Package overload decides when new sessions are turned away, so that those under
// way can finish. Each node has a Gate for the calls that it takes, and each Go client
// one for those that it makes. The package reads no clock: times are durations since
// any fixed instant.
//
// As in CoDel, a queue counts only if it stands. It must also keep growing. A pause
// or a burst leaves a queue that shrinks, and a fixed number of callers one that is
// level, however long. Turning sessions away would help with neither.
package overload

import (
	"sync"
	"sync/atomic"
	"time"
)

// Reason follows "BUSY " in the reply to a session that is turned away.
// Clients know that reply by Mark.
const (
	Mark   = "new sessions"
	Reason = Mark + " are turned away during overload"
)

// Calls counts some calls that have ended.
type Calls struct {
	// First began a session, Later belong to one under way, and Fills load the cache.
	First, Later, Fills int
	// Waited is the sum of the time that the Later ones spent in queues.
	Waited time.Duration
	// TimedOut got no answer. That may be a partition's doing, so they are counted apart.
	TimedOut int
	// Queue is how many calls still wait, or zero if that must be guessed from Waited.
	Queue int
}

func (c *Calls) add(o Calls) {
	c.First += o.First
	c.Later += o.Later
	c.Fills += o.Fills
	c.Waited += o.Waited
	c.TimedOut += o.TimedOut
	c.Queue = o.Queue
}

func (c *Calls) all() int { return c.First + c.Later + c.Fills }

func (c *Calls) meanWait() time.Duration { return c.Waited / time.Duration(max(c.Later, 1)) }

// Gate is safe for concurrent use. The zero Gate is open.
type Gate struct {
	shutUntil      atomic.Int64
	turnedAway     atomic.Int64 // in this interval
	congestedUntil atomic.Int64

	mu       sync.Mutex // guards the rest
	interval interval
	onset    onset
	shedding *shedding // nil unless there is overload
}

// Shut reports whether the queue is too long for new sessions.
func (g *Gate) Shut(now time.Duration) bool { return int64(now) < g.shutUntil.Load() }

// TurnsAway reports whether so many first calls must be refused, and if so counts them.
func (g *Gate) TurnsAway(now time.Duration, calls int) bool {
	if !g.Shut(now) {
		return false
	}
	g.turnedAway.Add(int64(calls))
	return true
}

// Congested reports whether there is overload, or a standing queue that may become one.
func (g *Gate) Congested(now time.Duration) bool { return int64(now) < g.congestedUntil.Load() }

// Note takes calls that ended at about the same time, now.
func (g *Gate) Note(now time.Duration, calls Calls) {
	if calls == (Calls{}) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.interval.add(calls)
	if g.interval.endsBy(now) {
		g.endInterval(now)
	}
	if g.shedding != nil && calls.Later+calls.Queue > 0 {
		g.shutUntil.Store(int64(g.shedding.note(now, calls)))
	}
}

func (g *Gate) endInterval(now time.Duration) {
	ended, turnedAway := g.interval, int(g.turnedAway.Swap(0))
	ended.length = now - ended.began
	g.interval = interval{began: now}
	switch {
	case g.shedding == nil:
		if g.onset.reached(&ended) {
			g.onset, g.shedding = onset{}, newShedding(now, g.onset.pace())
		}
	case !g.shedding.goesOn(&ended, turnedAway):
		g.shedding = nil
		g.shutUntil.Store(0)
	}
	if g.shedding != nil || ended.stands() {
		g.congestedUntil.Store(int64(now + ended.meanWait() + maxLapse))
	}
}
