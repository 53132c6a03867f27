package client

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/resp"
)

const (
	// The watcher looks this often while calls are outstanding, and while none are.
	busyTick = time.Millisecond
	idleTick = 50 * time.Millisecond

	// Patience is how long a server may be quiet before it gets a PING, and then
	// again before it counts as silent: two round trips, or the longest wait
	// that it has caused in the last second or so, within these bounds.
	minPatience = 2 * time.Millisecond
	maxPatience = 10 * time.Millisecond
	// drainedPatience is the most that a drained budget for hedges stretches it to.
	drainedPatience = 20 * time.Millisecond
	// queueingPatience is how many times the usual queueing any server is allowed.
	queueingPatience = 3
	// longPatience applies to a server never heard from, whose distance is
	// unknown, and to large values, which take long to store and much to resend.
	longPatience = 100 * time.Millisecond

	// Each command earns hedgeShare of a hedge, up to maxHedgeBudget. That keeps
	// an overloaded region, where every server seems silent, from more load.
	hedgeShare     = 0.05
	maxHedgeBudget = 2000
	// Hedges beyond the budget are a debt, and each budget's worth of that adds a
	// longPatience. So a storm ends itself, and a dead server is still left.
	maxHedgeDebt = 5 * maxHedgeBudget
	// From calmAfter the last hedge, each sweep forgives one part in debtFade, so
	// that a client with few commands gets over it too.
	calmAfter = 5 * time.Second
	debtFade  = 50
	// maxCopies is the most hedges of one attempt: enough to try three servers.
	maxCopies = 2

	// unreachableAfter is the silence that is no longer put down to load.
	unreachableAfter = 250 * time.Millisecond
	// probeTimeout is how long a PING may go unanswered before all connections
	// are made anew, since TCP backs off for seconds after a partition.
	probeTimeout = time.Second
	// A server that answers again rests for half as long as it was away, up to
	// maxRest: one that was paused has to catch up before it answers quickly.
	maxRest = 500 * time.Millisecond
)

var errSilent = errors.New("the server stopped answering")

// watcher is the one goroutine that keeps time for a Client, so that calls
// need no timers. It notices silent servers, hedges their calls, ends calls
// past their deadline, and takes servers back.
type watcher struct {
	client *Client
	idle   atomic.Bool
	wake   chan struct{}

	budget                       float64
	commands                     uint64 // the count that budget has been credited for
	sweptAt, steeredAt, hedgedAt instant
}

// serverWatch is the watcher's notes on one server.
type serverWatch struct {
	probe    *call   // the PING in flight
	probedAt instant // when the last PING was sent
	looks    int     // ticks since then
	awayAt   instant // when it was first seen away; 0 if it is not
	backAt   instant // when its rest ends
	silent   bool
	resting  bool // it answers again, and backAt is set
}

func (w *watcher) init(c *Client) {
	w.client, w.wake, w.budget = c, make(chan struct{}, 1), maxHedgeBudget
}

// rouse tells the watcher that calls have been queued.
func (w *watcher) rouse() {
	if w.idle.Load() && w.idle.Swap(false) {
		signal(w.wake)
	}
}

func (w *watcher) run() {
	timer := time.NewTimer(busyTick)
	defer timer.Stop()
	for {
		select {
		case <-w.client.life.Done():
			return
		case <-w.wake:
			timer.Reset(busyTick)
		case <-timer.C:
			// Idle is set before the look, so a call that the look misses rouses.
			w.idle.Store(true)
			if w.look() {
				w.idle.Store(false)
				timer.Reset(busyTick)
			} else {
				timer.Reset(idleTick)
			}
		}
	}
}

// look checks every server, and reports whether to look again soon.
func (w *watcher) look() (busy bool) {
	now, commands := w.client.clock.now(), w.client.counters.commands.Load()
	busy = commands != w.commands
	w.budget = min(w.budget+hedgeShare*float64(commands-w.commands), maxHedgeBudget)
	w.commands = commands
	sweep := now-w.sweptAt >= min(idleTick, w.client.opts.Timeout/8)
	if sweep {
		w.sweptAt = now
		if w.budget < 0 && now-w.hedgedAt > calmAfter {
			w.budget -= w.budget / debtFade
		}
	}
	routes := w.client.routes.Load()
	if now-w.steeredAt >= steerEvery {
		w.steeredAt = now
		routes.steer(w.client.pace.queueing.Load(), now)
	}
	for _, s := range routes.servers {
		if sweep {
			w.expire(s, now)
			s.stall.Store(s.stall.Load() * 31 / 32)
		}
		busy = w.check(s, now) || busy
	}
	return busy
}

// check looks at one server, and reports whether calls are waiting for it.
func (w *watcher) check(s *server, now instant) (waiting bool) {
	w.collectProbe(s, now)
	if s.away.Load() {
		w.takeBack(s, now)
	}
	waiting = w.checkLane(s, mainLane, now, w.patience(s))
	return w.checkLane(s, bulkLane, now, longPatience) || waiting
}

// checkLane hedges the calls on one connection if the server is silent, and
// reports whether there are any.
func (w *watcher) checkLane(s *server, l lane, now instant, patience time.Duration) bool {
	c := s.conns[l].Load()
	if c == nil {
		return false
	}
	since, heard := c.waiting.Load(), s.heard.Load()
	if since != 0 && now-max(since, heard) >= patience {
		w.probe(s, now)
		// Two looks let this process's own reader run, had it been held up.
		if watch := &s.watch; watch.probe != nil && watch.looks >= 2 && now-max(watch.probedAt, heard) >= patience {
			watch.silent = true
			s.setAside()
			w.hedge(c, now)
		}
	}
	return since != 0
}

func (w *watcher) patience(s *server) time.Duration {
	if s.heard.Load() == 0 {
		return longPatience
	}
	base := max(min(2*s.rtt.Load(), maxPatience), s.stall.Load(), minPatience)
	// Patience grows as the budget drains, so that false alarms on a busy machine
	// level off before they use up what a real failure needs.
	stretched := time.Duration(float64(base) * maxHedgeBudget / max(w.budget, 1))
	usual := min(2*s.distance.Load(), longPatience) + queueingPatience*w.client.pace.queueing.Load()
	patience := max(min(stretched, drainedPatience), usual)
	if w.budget < 0 {
		patience += time.Duration(float64(longPatience) * -w.budget / maxHedgeBudget)
	}
	return patience
}

var ping, askReady = resp.AppendCommand(nil, "PING"), resp.AppendCommand(nil, "WP.READY")

// probe sends a PING, unless one is in flight.
func (w *watcher) probe(s *server, now instant) {
	if s.watch.probe != nil {
		return
	}
	b := &batch{done: make(chan struct{}, 1)}
	b.pending.Store(1)
	cmd := &call{batch: b, text: ping}
	if w.client.opts.Routing == Direct && s.away.Load() {
		cmd.text = askReady // until its replicas serve, it would only forward to the others
	}
	if s.conn(probeLane).send(cmd, now) {
		s.watch.probe, s.watch.probedAt, s.watch.looks = cmd, now, 0
	}
}

// collectProbe takes the outcome of the PING in flight, if it has one.
func (w *watcher) collectProbe(s *server, now instant) {
	watch := &s.watch
	if watch.probe == nil {
		return
	}
	watch.looks++
	select {
	case <-watch.probe.batch.done:
	default:
		silence := now - max(watch.probedAt, s.heard.Load())
		if silence > unreachableAfter {
			s.unreachable.Store(true)
		}
		if silence > probeTimeout {
			for l := range lanes {
				if c := s.conns[l].Load(); c != nil {
					c.cancel(errSilent)
				}
			}
		}
		return
	}
	answered := watch.probe.err == nil && string(watch.probe.head) != "NO"
	watch.probe = nil
	if !answered {
		watch.resting = false
		return
	}
	watch.silent = false
	s.unreachable.Store(false)
	s.answers.Store(now >= s.refusedUntil.Load())
	if watch.awayAt != 0 && !watch.resting {
		watch.resting = true
		s.warm()
		watch.backAt = now + min((now-watch.awayAt)/2, maxRest)
	}
}

// takeBack probes a server that is away, and ends that once it has rested.
func (w *watcher) takeBack(s *server, now instant) {
	watch := &s.watch
	if watch.awayAt == 0 {
		watch.awayAt = now
	}
	switch {
	case !watch.resting || watch.silent:
		// The longer it has been gone, the less often it is asked.
		if now-watch.probedAt >= min((now-watch.awayAt)/4, probeTimeout) {
			w.probe(s, now)
		}
	case now >= max(watch.backAt, s.refusedUntil.Load()):
		watch.awayAt, watch.resting = 0, false
		s.away.Store(false)
	}
}

// hedge sends what waits on a silent server's connection to others as well.
func (w *watcher) hedge(c *conn, now instant) {
	for _, cmd := range c.outstanding(func(cmd *call) bool {
		return cmd.latest(c) && cmd.route.healthy(c.server) != nil
	}) {
		if other := cmd.route.healthy(c.server); other != nil {
			w.copyTo(other.conn(cmd.lane), cmd, now)
		}
	}
}

// latest reports whether c holds the call's newest copy, and it may have another.
func (c *call) latest(on *conn) bool {
	return (c.hedgedTo == nil || c.hedgedTo == on) && c.copies.Load() < maxCopies
}

func (w *watcher) copyTo(c *conn, cmd *call, now instant) {
	cmd.copies.Add(1)
	// A call settled by now may have had its ID judged the only copy.
	if !cmd.settled.Load() && c.send(cmd, now) {
		cmd.hedgedTo, w.hedgedAt = c, now
		w.budget = max(w.budget-1, -maxHedgeDebt)
		w.client.counters.hedges.Add(1)
	}
}

// expire ends calls past their deadline, and connections that are stuck.
func (w *watcher) expire(s *server, now instant) {
	for l := range lanes {
		c := s.conns[l].Load()
		if c == nil || c.waiting.Load() == 0 {
			continue
		}
		if l != probeLane {
			for _, cmd := range c.outstanding(func(cmd *call) bool { return now >= cmd.batch.deadline }) {
				cmd.settle(&reply{err: errTimeout, from: s})
			}
		}
		if since := c.waiting.Load(); since != 0 && now-since > max(w.client.opts.Timeout, DefaultTimeout) {
			c.cancel(errSilent)
		}
	}
}
