package trunk

import (
	"net"
	"testing"
	"time"
)

func TestDoubtsInVainDelayAStallAndTheEndOfASession(t *testing.T) {
	const late = time.Second
	for doubts, want := range []bool{true, true, true, true, false} {
		trunk, l := idleLane(t)
		p, now := &trunk.path, time.Minute
		for range doubts {
			p.silentSince, p.doubtedAt = now, now+tickEvery
			now += late
			p.hear(l, now)
		}
		p.answeredAt, p.stalledAt = now, now
		trunk.ping(l, now)
		if got := trunk.overdue(now + late); got != want {
			t.Errorf("after %d doubts in vain, an answer that takes %v is overdue: %t", doubts, late, got)
		}
		if !want && trunk.givenUp(now+giveUpAfter) || !trunk.overdue(now+2*late) || !trunk.givenUp(now+giveUpAfter+2*late) {
			t.Errorf("after %d doubts in vain, it has a grace of %v", doubts, p.grace(now))
		}
	}
}

func TestASessionOutlivesItsLastLaneWhileAHelloAwaitsItsAnswer(t *testing.T) {
	trunk, l := idleLane(t)
	trunk.dials.greeting++
	if trunk.closeLane(l, net.ErrClosed); trunk.session == nil {
		t.Fatal("the session has ended")
	}
	trunk.tick(tickEvery)
	trunk.mu.Lock()
	defer trunk.mu.Unlock()
	trunk.dials.greeting--
	if trunk.endIfLaneless(net.ErrClosed); trunk.session != nil {
		t.Error("the session outlived the hello")
	}
}
