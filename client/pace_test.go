package client

import (
	"testing"
	"time"
)

func TestRoundsGrowWithTheServersInUse(t *testing.T) {
	var p pace
	p.queueing.Store(5 * time.Millisecond)
	p.callers.Store(minCallers)
	for flows, want := range map[int]time.Duration{1: 5 * time.Millisecond, 9: 5 * time.Millisecond, 36: 10 * time.Millisecond, 900: maxRound} {
		if got := p.nextRound(0, flows); got != want {
			t.Errorf("with %d servers a round is %v, want %v", flows, got, want)
		}
	}
}
