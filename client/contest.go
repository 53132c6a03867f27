package client

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// How a nearest client leaves a machine that is short of processors.
//
// PINGs cannot show that. A call waits for a processor at every step through the node, its relay
// and back, and a PING only once, wherever it goes. So a client whose calls are slow holds a
// contest: it lends a share of them to a rival, and times both sides over the same moments. What
// its own process adds is then the same on both. A rival that is quicker over a whole second gets
// all calls, and the nearest server gets them back once it is about as quick.
//
// Each client has rivals of its own, and holds contests at moments of its own, so there is no herd.
// See journal/decisions/clients/leaving-a-starved-machine.md.

// choice is where a nearest client's calls go first. A nil server stands for the first in the list that is not away.
type choice struct {
	server  atomic.Pointer[server]
	contest atomic.Pointer[contest]

	// The watcher owns the rest.
	held, tried int           // contests and rivals so far
	pause       time.Duration // before the next
	nextAt      instant
	// known is how slow calls were at the last. Twice that calls for another at once.
	known time.Duration
}

type contest struct {
	began         instant
	holder, rival side
	bar           float64 // the rival wins below this share of the holder's time
}

// side is a server, and the calls that it was given.
type side struct {
	server       *server
	begun, ended atomic.Int64
	logs         atomic.Int64 // the sum of their times' logarithms, in thousandths
}

// pick returns the server for a batch's first attempt, and the side to tell of its time. Either may be nil.
func (c *choice) pick(b *batch) (*server, *side) {
	if b.session == nil || b.via != nil {
		return nil, nil
	}
	match := c.contest.Load()
	if match == nil || b.calls[0].lane != mainLane {
		return c.server.Load(), nil
	}
	s := &match.holder
	if rand.N(lendOneIn) == 0 && match.rival.hasRoom() {
		s = &match.rival
	}
	s.begun.Add(1)
	return s.server, s
}

func (s *side) hasRoom() bool {
	if s.begun.Load()-s.ended.Load() >= maxLent {
		return false
	}
	return s.server == nil || s.server.lanes[mainLane].conn.Load().greeted.Load()
}

// note takes the first attempt of a batch. A refusal is no quick answer.
func (s *side) note(b *batch, left error) {
	took := b.client.clock.now() - b.sentAt
	if left == nil {
		took -= min(b.longestWait(), took)
	}
	if left != nil || b.calls[0].err != nil && Retryable(b.calls[0].err) {
		took += refusalCost
	}
	s.logs.Add(int64(1000 * math.Log(float64(took+contestMargin))))
	s.ended.Add(1)
}

// typical is the geometric mean, which a few long waits for a token hardly move.
func (s *side) typical() float64 {
	return math.Exp(float64(s.logs.Load()) / 1000 / float64(s.ended.Load()))
}

// reconsider begins or ends a contest, if one is due. Only the watcher calls it.
func (c *choice) reconsider(r *routes, p *pace, now instant) {
	if s := c.server.Load(); s != nil && (s.unreachable.Load() || s.life.Err() != nil) {
		c.server.Store(nil)
		c.contest.Store(nil)
		c.pause, c.nextAt = 0, now
	}
	wait := p.wait.Load()
	if match := c.contest.Load(); match != nil {
		if won, over := match.verdict(now); over {
			c.end(match, won, wait, now)
		}
		return
	}
	slow := wait > slowCall || wait > slowCall/2 && p.callers.Load() >= minCallers
	switch holder := c.server.Load(); {
	case slow && wait > 2*c.known && c.known > 0:
		c.pause = 0
		c.begin(holder, c.nextRival(r, holder), slow, now)
	case now < c.nextAt:
	case holder != nil && !r.servers[0].away.Load() && (!slow || c.held%2 == 0):
		c.begin(holder, nil, slow, now)
	case slow:
		c.begin(holder, c.nextRival(r, holder), slow, now)
	}
}

// inUse returns the server that gets the calls which are not lent, or nil if none is up.
func (c *choice) inUse(r *routes) *server {
	if s := c.server.Load(); s != nil && !s.away.Load() {
		return s
	}
	return r.any.healthy(nil)
}

// nextRival returns the next of the first few fallbacks that is idle and sound, or else the holder.
func (c *choice) nextRival(r *routes, holder *server) *server {
	few := r.servers[1:min(len(r.servers), 1+rivals)]
	for i := range few {
		if s := few[(c.tried+i)%len(few)]; s != c.inUse(r) && !s.away.Load() {
			c.tried += i + 1
			s.warm()
			return s
		}
	}
	return holder
}

func (c *choice) begin(holder, rival *server, slow bool, now instant) {
	bar := leaveBelow
	switch {
	case rival == holder:
		return
	case rival == nil && !slow: // a client that is slow itself finds all servers alike
		bar = returnBelow
	case rival != nil && holder != nil:
		bar = swapBelow
	}
	c.held++
	c.contest.Store(&contest{began: now, holder: side{server: holder}, rival: side{server: rival}, bar: bar})
}

// verdict ends a contest as soon as the rival is well behind what it needs. The further, the fewer calls that takes.
func (m *contest) verdict(now instant) (won, over bool) {
	if s := m.rival.server; s != nil && s.away.Load() || now-m.began > maxContest {
		return false, true
	}
	calls := min(m.rival.ended.Load(), m.holder.ended.Load(), contestCalls)
	if calls == 0 {
		return false, false
	}
	ratio := m.rival.typical() / m.holder.typical()
	if ratio > m.bar*math.Pow(wellBehind, contestCalls/float64(calls)) {
		return false, true
	}
	return ratio < m.bar, calls == contestCalls && now-m.began >= minContest
}

func (c *choice) end(match *contest, won bool, wait time.Duration, now instant) {
	if won {
		c.server.Store(match.rival.server)
	}
	c.contest.Store(nil)
	c.pause = min(max(2*c.pause, firstContestPause), maxContestPause)
	c.nextAt, c.known = now+jitter(c.pause), wait
}
