package overload

import (
	"testing"
	"time"
)

func noneIdle() int { return 0 }

// hall is a server with one queue behind a Lobby and no Gate, in simulated time.
type hall struct {
	lobby   Lobby[struct{}]
	now     time.Duration
	queue   []call
	hopping map[time.Duration][]call
	// delay is the least that a call takes.
	delay time.Duration
}

func (h *hall) begin(made int) {
	h.lobby.Began(made == 0)
	h.queue = append(h.queue, call{h.now, made})
}

func (h *hall) run(span time.Duration, sessions int) (o outcome) {
	for end := h.now + span; h.now < end; h.now += step {
		h.lobby.Advance(h.now)
		for _, c := range h.hopping[h.now] {
			h.begin(c.made)
		}
		for range sessions {
			if !h.lobby.Hold(struct{}{}, noneIdle) {
				h.begin(0)
			}
		}
		for h.lobby.Due(noneIdle) {
			if _, _, inVain := h.lobby.Next(); inVain {
				o.turnedAway++
			} else {
				h.begin(0)
			}
		}
		served := h.queue[:min(capacity, len(h.queue))]
		for len(served) > 0 && h.now-served[len(served)-1].sent < h.delay {
			served = served[:len(served)-1]
		}
		h.queue, o.served = h.queue[len(served):], o.served+len(served)
		for _, c := range served {
			h.lobby.Ended(c.made == 0, true)
			o.longestWait = max(o.longestWait, h.now-c.sent)
			if back := h.now + hopSteps*step; c.made+1 < sessionCalls {
				h.hopping[back] = append(h.hopping[back], call{made: c.made + 1})
			}
		}
	}
	return o
}

func TestASuddenPeakDelaysNoSessionUnderWayAndIdlesNoServer(t *testing.T) {
	const span = 3 * time.Second
	for _, offered := range []int{peak, 2 * peak, 20 * peak} {
		h := hall{hopping: map[time.Duration][]call{}}
		h.run(time.Second, 1)
		o := h.run(span, offered)
		if most := capacity * int(span/step); o.served < most*95/100 || o.longestWait > 2*normalWait || (o.turnedAway > 0) != (offered > peak) {
			t.Errorf("offered %d: %+v, where %d calls could be served", offered, o, most)
		}
		h.run(time.Second, peak/2)
		if after := h.run(span, peak/2); after.turnedAway > 0 || after.longestWait > normalWait {
			t.Errorf("after %d were offered: %+v", offered, after)
		}
	}
}

func TestASlowPathThatHasRoomTurnsNobodyAway(t *testing.T) {
	h := hall{hopping: map[time.Duration][]call{}}
	h.run(time.Second, peak/2)
	h.delay = 100 * step
	h.run(3*baselineLasts, peak/2)
	if o := h.run(5*time.Second, peak/2); o.turnedAway > 0 {
		t.Errorf("%+v", o)
	}
}

func TestWhichCallsInHandHoldUpAFirstOne(t *testing.T) {
	const inHand = 100 * firstShare
	for name, c := range map[string]struct {
		firsts, idle, served, refused int
		held                          bool
	}{
		"a queue":                  {firsts: 100, held: true},
		"one that is served":       {firsts: 100, served: inHand},
		"one that times out":       {firsts: 100, refused: inHand, held: true},
		"calls to a far region":    {firsts: 100, idle: inHand - leastInHand + 1},
		"sessions that never stop": {firsts: 99},
	} {
		var l Lobby[int]
		for i := range inHand {
			l.Began(i < c.firsts)
		}
		for range c.served + c.refused {
			l.Began(false)
			l.Ended(false, c.served > 0)
		}
		if l.Hold(0, func() int { return c.idle }) != c.held {
			t.Errorf("behind %s, held is %t", name, !c.held)
		}
	}
}

func TestSessionsThatWaitedInVainProveOverloadAtOnce(t *testing.T) {
	for turnedAway, shuts := range map[int]bool{1: false, standingCalls: true} {
		var g Gate
		g.Note(slice, Calls{First: turnedAway, TurnedAway: turnedAway, InLobby: time.Duration(turnedAway) * hopelessWait, Later: 1})
		if g.Shut(slice) != shuts {
			t.Errorf("after %d were turned away, the gate is shut: %t", turnedAway, !shuts)
		}
	}
}
