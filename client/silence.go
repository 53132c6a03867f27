package client

import (
	"errors"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// How a connection is found silent, which is the only reason for a second copy of a call.
//
// A call may rightly wait, for its token or for other servers, but a PING passes it. So a
// connection that owes an answer and has been quiet for its usual trip gets a PING. It is
// silent if nothing at all then comes for twice as long.

var errSilent = errors.New("the server stopped answering")

var ping, askReady = resp.AppendCommand(nil, "PING"), resp.AppendCommand(nil, "WP.READY")

// quiet is the watcher's notes on a connection that owes an answer.
type quiet struct {
	since    instant       // the conn's waiting, as last seen
	unheard  time.Duration // how long a PING has been out since then
	silentAt instant
	rescueAt instant // when to go through its calls again
}

// listen reports whether a connection that has been quiet since then is silent. Only the
// watcher calls it.
func (c *conn) listen(since, now instant, slept time.Duration) (silent bool) {
	q, pingAt := &c.quiet, c.pingAt.Load()
	if since != q.since {
		q.since, q.unheard = since, 0
	}
	switch {
	case c.silent.Load():
		return true
	case pingAt == 0:
		if now-since >= max(c.lane.usual(), c.server.client.pace.queueing.Load(), minQuiet) && c.owes() {
			c.ping(now)
		}
		return false
	}
	if !c.awaitsWriter() {
		q.unheard += min(slept, now-max(since, pingAt))
	}
	if q.unheard < c.patience() || c.hasUnread() || c.waiting.Load() != since {
		return false
	}
	q.silentAt, q.rescueAt = now, now
	c.silent.Store(true)
	if c.speaksForServer() {
		c.server.fellSilent(now)
	}
	return true
}

// patience returns how long a PING may be out with nothing heard.
func (c *conn) patience() time.Duration {
	// What is known of a server that gets few calls may be from calmer times.
	patience := max(2*c.lane.usual(), queueingTrips*c.server.client.pace.queueing.Load(), minQuiet)
	if !c.greeted.Load() {
		main := &c.server.lanes[mainLane]
		patience = max(patience, 4*main.usual()) + dialQuiet
		if main.trip.Load() == 0 {
			patience = strangerQuiet
		}
	}
	if c.lane == &c.server.lanes[bulkLane] {
		patience += min(time.Duration(c.unansweredBytes())*byteQuiet, maxBulkQuiet)
	}
	return patience + c.server.client.pace.restraint.Load()
}

func (c *conn) unansweredBytes() (bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for cmd := range c.unanswered {
		bytes += len(cmd.text)
	}
	return bytes
}

// owes reports whether the server has been sent anything that it has yet to answer.
func (c *conn) owes() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inHand() > 0
}

// ping sends a PING at once, unless one is out.
func (c *conn) ping(now instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pingAt.Load() != 0 {
		return
	}
	c.probe.text = ping
	if c.server.client.opts.Routing == Direct && c.server.down.Load() {
		c.probe.text = askReady // until its replicas serve, it would only forward to the others
	}
	if c.push(&c.probe, now) == nil {
		c.pingAt.Store(max(now, 1))
		c.timed = nil // that call may be waiting for its token, which is no trip
		c.dueAt, c.roundAt, c.pingUnsent = 0, 0, true
		c.rouseReader()
		c.wakeIfDue(now)
	}
}

// ponged takes the answer to the PING.
func (c *conn) ponged(r *reply) {
	now := c.heard.Load()
	trip := now - c.pingAt.Load()
	c.lane.pinged(trip)
	c.greeted.Store(true)
	c.silent.Store(false)
	c.pingAt.Store(0)
	if c == c.server.lanes[mainLane].conn.Load() && string(r.head) != "NO" {
		c.server.pong.Store(trip)
		c.server.answered(now)
	}
}

// rescue copies the calls of a silent connection to others that answer, and returns when
// to try again. The first answer wins. Only the watcher calls it.
func (c *conn) rescue(now instant) (again time.Duration) {
	q := &c.quiet
	if now < q.rescueAt {
		return max(q.rescueAt-now, minTick)
	}
	again = min(max((now-q.silentAt)/8, minTick), idleTick)
	q.rescueAt = now + again
	if now-q.silentAt >= copyPatience {
		c.endWaitsForCopies()
	}
	// A call is this connection's to rescue unless a later copy is on one that may answer.
	for _, cmd := range c.outstanding(func(cmd *call) bool {
		copiedTo := cmd.copiedTo.Load()
		return now >= cmd.copyAt && (copiedTo == nil || copiedTo == c)
	}) {
		s := cmd.way().pick(c.server)
		// Asking for the connection redials a server that is down.
		switch other := s.conn(cmd.lane); {
		case s.down.Load() || other == c:
		case c.server.client.ration.take(cmd, now):
			other.sendCopy(cmd, now)
		default:
			again, q.rescueAt = minTick, now+minTick
		}
	}
	return again
}

// sendCopy queues a call that another connection has too. Each copy of a call waits twice
// as long for the next, so that a region that stalls gets few.
func (c *conn) sendCopy(cmd *call, now instant) {
	copies := cmd.copies.Add(1)
	// A call settled by now may have been judged by the copies that it had.
	if !cmd.settled.Load() && c.send(cmd, now) {
		cmd.copiedTo.Store(c)
		c.server.client.counters.hedges.Add(1)
	} else if cmd.copies.Add(-1) < cmd.refused.Load() { // a refusal was waiting for this copy
		cmd.settle(&reply{err: errUnanswered, from: c.server})
	}
	cmd.copyAt = now + minQuiet<<min(copies, 10)
}
