package trunk

import (
	"context"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// dials are a trunk's attempts to make lanes.
type dials struct {
	// endProbes is set while the path is being probed.
	endProbes context.CancelFunc
	// notBefore holds further attempts back.
	notBefore time.Duration
	// reached says that a probe has connected in this stall, and scouted that a
	// spare lane has been tried.
	reached, scouted bool
	// filling counts the attempts under way for the reserve.
	filling int
	// greeting counts the connections whose hello awaits its answer.
	greeting int
	// fillAt is when the next of them is due.
	fillAt time.Duration
}

// fillsDue returns how many lanes may be dialled in this tick, if they are to be so far apart.
func (d *dials) fillsDue(now, every time.Duration) (n int) {
	for d.fillAt = max(d.fillAt, now-tickEvery); d.fillAt <= now && n < fillsAtOnce; n++ {
		d.fillAt += every
	}
	return n
}

func (d *dials) stopProbing() {
	if d.endProbes != nil {
		d.endProbes()
		d.endProbes = nil
	}
}

func (t *Trunk) probeIfNeeded(now time.Duration) {
	d := &t.dials
	if !t.needed(now) || t.session != nil && !t.path.stalled && !t.path.unproven() {
		d.stopProbing()
		return
	}
	if d.endProbes != nil || now < d.notBefore {
		return
	}
	// Only a long path is short of time, and only a reserve can use what is saved.
	every, timeout := probeEvery, connectTimeout
	if len(t.lanes) > 2*leastLanes && t.path.grace(now) == 0 {
		every, timeout = quickProbeEvery, min(t.path.timeout(), timeout)
	}
	var ctx context.Context
	ctx, d.endProbes = context.WithCancel(t.life)
	go func() {
		ticker := time.NewTicker(every)
		defer ticker.Stop()
		for ctx.Err() == nil {
			go t.probe(ctx, timeout, now)
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}()
}

// probe tries to connect. The first to succeed ends the probing, and becomes a lane.
func (t *Trunk) probe(probing context.Context, timeout, since time.Duration) {
	c, rtt, err := t.connect(probing, timeout)
	if err != nil {
		return
	}
	t.mu.Lock()
	if probing.Err() != nil {
		t.mu.Unlock()
		c.Abort()
		return
	}
	now := t.group.now()
	t.dials.stopProbing()
	t.dials.reached, t.dials.notBefore = true, now+holdBack
	if t.session != nil && t.delivered(now) { // it has outrun nothing
		t.dials.scouted = true
		t.mu.Unlock()
		c.Abort()
		return
	}
	spare := t.firstSound()
	switch wasCut := now-since > t.path.rtt+tickEvery; {
	case t.session != nil && !t.path.stalled: // only in doubt
	case wasCut && spare == nil:
		t.addSpares(urgentFills)
	case spare == nil:
	case wasCut:
		t.dials.notBefore = 0
		t.resume()
		if !t.prepareMoves(now) {
			t.dialVolley()
		}
		t.transmit(now)
	case !t.dials.scouted:
		// The very first probe got through. Either the partition was short, or
		// the peer is paused, and its system answers for it.
		t.dials.scouted = true
		spare.distrust()
		t.ping(spare, now)
	}
	t.unlock()
	t.greet(c, rtt, func() {})
}

func (t *Trunk) connect(ctx context.Context, timeout time.Duration) (c *socket.Conn, rtt time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return t.dialer.Connect(ctx)
}

// greet makes a connection a lane, and serves it. Done is called under the lock,
// once it is a lane or has failed.
func (t *Trunk) greet(c *socket.Conn, rtt time.Duration, done func()) {
	c.KeepAlive(diallersKeepAlive)
	ctx, cancel := context.WithTimeout(t.life, handshakeTimeout)
	stop := context.AfterFunc(ctx, c.Abort)
	var ours Hello
	var l *lane
	said := 0
	theirs, err := t.dialer.Greet(ctx, c, func(encode func(Hello) []byte) {
		t.mu.Lock()
		ours, said = t.hello(), 1
		t.dials.greeting++
		begin(c, encode(ours))
		// A secure handshake has shown that the peer is running.
		if now := t.group.now(); c.Secured() && t.cannotWait(now) {
			l = t.addLane(c, ours.Rank)
			done()
			t.dropForgottenLanes(now)
			t.transmit(now)
		}
		t.unlock()
		c.Flush()
	})
	stop()
	cancel()
	t.mu.Lock()
	if t.dials.greeting -= said; l == nil {
		done()
	}
	if err != nil {
		if !t.path.stalled {
			t.dials.notBefore = t.group.now() + holdBack
		}
		if l != nil {
			t.closeLane(l, err)
		}
		t.endIfLaneless(err)
		t.unlock()
		c.Abort()
		return
	}
	t.dials.notBefore = 0
	if t.path.rtt == 0 {
		t.path.measure(rtt)
	}
	t.meet(theirs, l)
	if l == nil {
		l = t.addLane(c, ours.Rank)
	}
	t.serveAndUnlock(l)
}
