package bench

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

// crew is the goroutines that run sessions. Each runs one after another, so that its stack
// and buffers grow only once.
//
// Arrivals and guests wait in line, and only one worker at a time is on its way to them. It calls the next
// as it takes its own. So a generator that has fallen behind makes goroutines only for the
// sessions that stay, and not for all that are due: each costs more than being turned away does.
// The wait in line counts as latency.
type crew struct {
	running sync.WaitGroup

	mu   sync.Mutex
	line []arrival // line[next:] wait
	next int
	idle []*worker // the last is the likeliest to be in the processor's cache
	// sessions counts those that wait or run.
	sessions int
	// own counts those among them that are no guests.
	own               int
	hired             int
	called, dismissed bool
}

const (
	// maxIdle keeps a past overload from leaving many stacks for the collector to scan.
	maxIdle = 2048
	// longestTurn is well beyond the wait at which clients turn sessions away, so that they still see an overload.
	longestTurn   = 250 * time.Millisecond
	hiresPerYield = 64
)

type worker struct {
	session
	trip  trip
	route route
	call  chan struct{}
	// yields has it await a processor before its first session, and so before another is hired.
	yields bool
}

// assign starts a session, unless too many are under way.
func (g *generator) assign(a arrival) bool {
	c := &g.crew
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sessions >= g.cfg.MaxSessions {
		return false
	}
	c.line, c.sessions, c.own = append(c.line, a), c.sessions+1, c.own+1
	g.callWorker()
	return true
}

// welcome goes on with some packed handoffs. They are under way, so none is shed.
func (g *generator) welcome(r *region, handoffs []byte, came time.Time) {
	c := &g.crew
	c.mu.Lock()
	defer c.mu.Unlock()
	for packed, rest, ok := cutHandoff(handoffs); ok; packed, rest, ok = cutHandoff(rest) {
		c.line, c.sessions = append(c.line, arrival{kind: guestSession, region: r, due: came, packed: packed}), c.sessions+1
	}
	g.callWorker()
}

// callWorker sees that one is on its way if any arrival waits. It needs the crew's lock.
func (g *generator) callWorker() {
	c := &g.crew
	if c.called || len(c.line) == 0 {
		return
	}
	c.called = true
	if last := len(c.idle) - 1; last >= 0 {
		c.idle[last].call <- struct{}{}
		c.idle = c.idle[:last]
	} else {
		c.hired++
		c.running.Go((&worker{session: session{g: g}, call: make(chan struct{}, 1), yields: c.hired%hiresPerYield == 0}).work)
	}
}

// awaitProcessor returns once a goroutine that is ready waits under longestTurn to run. Until
// then more workers would only make each call slower, and the process with them.
func awaitProcessor() {
	for took := longestTurn; took >= longestTurn; {
		began := time.Now()
		runtime.Gosched()
		took = time.Since(began)
	}
}

func (w *worker) work() {
	if w.yields {
		awaitProcessor()
	}
	// Workers that queue for the meter are about to be free. This one goes behind them before it hires another.
	w.g.meter.edit(func(*report.Record) {})
	for a, ok := w.take(nil); ok; a, ok = w.take(&a) {
		if a.kind == guestSession {
			w.takeOver(a)
			continue
		}
		w.restart(a.region, a.id)
		switch a.kind {
		case hotSession:
			w.callHotKey(a.due)
		case probeSession:
			w.sendProbe(a.id)
		default:
			w.beginTrip(a.id, a.kind == bookingSession, a.due)
		}
	}
}

// take waits for the worker's next session, or reports that it should end. It has finished
// one, or else has just been called.
func (w *worker) take(finished *arrival) (a arrival, ok bool) {
	c := &w.g.crew
	c.mu.Lock()
	defer c.mu.Unlock()
	if finished == nil {
		c.called = false
	} else if c.sessions--; finished.kind != guestSession {
		c.own--
	}
	for len(c.line) == 0 {
		if c.dismissed || len(c.idle) >= maxIdle {
			return a, false
		}
		c.idle = append(c.idle, w)
		c.mu.Unlock()
		_, called := <-w.call
		c.mu.Lock()
		c.called = c.called && !called
	}
	a = c.line[c.next]
	if c.next++; 2*c.next >= len(c.line) {
		c.line, c.next = c.line[:copy(c.line, c.line[c.next:])], 0
	}
	w.g.callWorker()
	return a, true
}

// await waits until one of the crew's counts is zero.
func (c *crew) await(ctx context.Context, count *int) {
	for left := 1; left > 0 && sleep(ctx, hopGap); {
		c.mu.Lock()
		left = *count
		c.mu.Unlock()
	}
}

// dismiss waits for the sessions under way. It must follow the last assign and welcome.
func (c *crew) dismiss() {
	c.mu.Lock()
	for _, w := range c.idle {
		close(w.call)
	}
	c.idle, c.dismissed = nil, true
	c.mu.Unlock()
	c.running.Wait()
}
