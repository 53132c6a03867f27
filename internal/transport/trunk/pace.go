package trunk

import (
	"cmp"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// pacer keeps a recovery within a narrow path. Each lane's TCP finds room for itself
// alone, so together they would keep losing packets, and a lane that loses its last
// ones holds the stream up for a timeout.
//
// It goes by what TCP has delivered. Our own acknowledgements come in bunches, as
// lost packets are made good.
type pacer struct {
	samples []sample
	narrow  bool
	// pace is in bytes a second. The next chunk may leave at nextAt.
	pace   float64
	nextAt time.Duration
	// The next lane of the reserve, or copy, may start at turnAt. The next survey is due at surveyAt.
	turnAt, surveyAt time.Duration
	// wakeAt is when the earliest timer that is set for either fires, or zero.
	wakeAt time.Duration
	// arrivedUpTo is when the latest flight left that a survey has found at the peer.
	arrivedUpTo time.Duration
}

// sample is what had been delivered by a tick, and how fast of late.
type sample struct {
	at        time.Duration
	delivered int64
	rate      float64
}

// note takes what the lanes have delivered and resent since the last tick, and have
// pending. The first call's figures may be old, and only mark the start.
func (p *pacer) note(now, rtt time.Duration, lanes socket.Progress) {
	s := sample{at: now}
	if n := len(p.samples); n > 0 {
		from := p.samples[max(n-rateTicks, 0)]
		s.delivered = p.samples[n-1].delivered + lanes.Delivered
		s.rate = float64(s.delivered-from.delivered) / max(now-from.at, rtt, tickEvery).Seconds()
		p.narrow = p.narrow || lanes.Resent > max(narrowBytes, lanes.Delivered/narrowShare)
	}
	p.samples = append(p.samples[max(len(p.samples)-ratesKept, 0):], s)
	rate := slices.MaxFunc(p.samples, func(a, b sample) int { return cmp.Compare(a.rate, b.rate) }).rate
	// What is pending beyond the target is worked off in about a round trip.
	excess := float64(lanes.Pending) - rate*(rtt+queueTarget).Seconds()
	p.pace = min(rate-excess/(rtt+tickEvery).Seconds(), rate*mostGain)
}

// admit reports whether a chunk may leave now. One may in each tick at any pace, so
// that a rate that has fallen to nothing can grow again.
func (p *pacer) admit(now time.Duration) bool { return now >= p.nextAt }

func (p *pacer) spend(now time.Duration, bytes int) {
	seconds := min(float64(bytes)/max(p.pace, 1), tickEvery.Seconds())
	p.nextAt = max(p.nextAt, now-paceBurst) + time.Duration(seconds*float64(time.Second))
}

// mayOpen spreads out the reserve's first flight, and reports whether l may be given chunks
// now. CUBIC sends a window at once, and all of them together would overflow a router's
// queue. TCP's acknowledgements keep the later flights spread. Lanes that move are spread out
// already, and their chunks must share packets with their hellos to fit in the flight.
func (t *Trunk) mayOpen(l *lane, now time.Duration) bool {
	return !t.path.firstTrip(now) || t.path.moving(now) || len(l.flights) > 0 || t.session.idle() || t.takeTurn(now, openEvery)
}

// takeTurn spaces out the writes that TCP would send at once. It reports whether one that
// lasts so long may be made now. If not, the trunk tries again when that is due.
func (t *Trunk) takeTurn(now, lasts time.Duration) bool {
	p := &t.pacer
	if now >= p.turnAt {
		p.turnAt = max(p.turnAt, now-turnBurst) + lasts
		return true
	}
	t.wakeAfter(now, p.turnAt-now)
	return false
}

// wakeAfter has the trunk send what is due after so long, or sooner.
func (t *Trunk) wakeAfter(now, wait time.Duration) {
	p, at := &t.pacer, now+wait
	if p.wakeAt != 0 && p.wakeAt <= at {
		return
	}
	p.wakeAt = at
	time.AfterFunc(wait, func() {
		t.mu.Lock()
		defer t.unlock()
		if p.wakeAt == at {
			p.wakeAt = 0
			now := t.group.now()
			t.transmit(now)
			t.duplicate(now)
		}
	})
}

// tickPacer watches the lanes for as long as the reserve is in use.
func (t *Trunk) tickPacer(now time.Duration) {
	if now >= t.path.reserveUntil {
		t.pacer = pacer{}
		return
	}
	var sum socket.Progress
	for _, l := range t.lanes {
		if len(t.pacer.samples) > 0 && l.progress.Pending == 0 && l.wroteAt < l.seenAt {
			continue // most lanes are idle, and asking takes a system call
		}
		p := l.conn.Progress()
		if l.usable() {
			sum.Delivered += max(p.Delivered-l.progress.Delivered, 0)
			sum.Resent += p.Resent - l.progress.Resent
			sum.Pending += p.Pending
		}
		l.progress, l.seenAt = p, now
	}
	t.pacer.note(now, t.path.rtt, sum)
	switch {
	case t.session.queue.ready() >= maxChunkBytes: // nothing is sent twice while a backlog waits
	case !t.pacer.narrow:
		t.leaveThrottledLanes(now)
	case now-t.path.overflowedAt > 2*tickEvery:
		t.overtakeSlowLanes(now)
	}
}

// renewLanes keeps TCP from holding back a stream that keeps up. A recovery sees to its own lanes.
func (t *Trunk) renewLanes(now time.Duration) {
	p := &t.path
	if now-p.renewedAt < socket.RenewEvery || now < p.reserveUntil {
		return
	}
	for _, l := range t.lanes {
		if l.wroteAt > p.renewedAt && l.usable() {
			l.conn.Renew()
		}
	}
	p.renewedAt = now
}

// leaveThrottledLanes moves chunks off the lanes that TCP holds to a few packets. It
// does so after a loss, and BBR does every ten seconds, to measure the round trip.
func (t *Trunk) leaveThrottledLanes(now time.Duration) {
	for _, l := range t.lanes {
		if l.throttled(t.path.rtt) && !t.rescues(l, now) && t.usableLanes() > max(workingLanes, t.enough()/2) {
			l.distrust()
			t.takeBack(l)
			t.path.overflow(now)
		}
	}
}

// overtakeSlowLanes spends the room that the end of a backlog leaves on its late chunks.
func (t *Trunk) overtakeSlowLanes(now time.Duration) {
	for _, l := range t.lanes {
		if l.waited(now) > t.path.rtt*3/2 && l.progress.Pending > packetBytes && !t.rescues(l, now) {
			t.takeBack(l)
		}
	}
}

// sendPaced gives the chunks that are due to the lanes that will send them soonest.
func (t *Trunk) sendPaced(now time.Duration) {
	s := t.session
	if s.queue.ready() >= maxChunkBytes {
		t.path.overflow(now)
	}
	for t.pacer.admit(now) && !s.idle() {
		l := t.soonestLane(now)
		if l == nil {
			return
		}
		c, _ := s.out.next(s, maxChunkBytes, t.credit())
		if c == nil {
			return
		}
		t.pacer.spend(now, len(c.data))
		l.progress.Unsent += int64(len(c.data))
		t.launch(l, c, now)
	}
}

func (t *Trunk) soonestLane(now time.Duration) (best *lane) {
	wait := func(l *lane) float64 { return float64(l.progress.Unsent+maxChunkBytes) / float64(l.progress.Rate+1) }
	for _, l := range t.lanes {
		if l.usable() && !l.late(now) && (best == nil || wait(l) < wait(best)) {
			best = l
		}
	}
	return best
}
