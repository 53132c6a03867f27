package threads

import (
	"testing"
	"time"
)

func TestEachThreadsWaitIsSinceItsOwnLastLook(t *testing.T) {
	const us = time.Microsecond
	var m WaitMeter
	for i, look := range []struct {
		thread int
		sum    waits
		want   time.Duration
	}{
		{1, waits{time: 100 * us, count: 10}, 10 * us},
		{2, waits{time: 9000 * us, count: 3}, 3000 * us},
		{1, waits{time: 900 * us, count: 12}, 400 * us},
		{1, waits{time: 900 * us, count: 12}, 0},
		{2, waits{time: 5 * us, count: 1}, 0}, // a new thread has the ID of one that ended
	} {
		if got := m.note(look.thread, look.sum); got != look.want {
			t.Errorf("look %d gave %v, want %v", i, got, look.want)
		}
	}
}

func TestProcessorsAreScarceWhileThreadsWaitForThem(t *testing.T) {
	var s scarcity
	for _, step := range []struct {
		waited time.Duration
		want   bool
	}{{window / 100, false}, {window / 2, true}, {0, false}} {
		var scarce bool
		for range 8 {
			scarce = s.note(waits{time: step.waited, ran: window})
		}
		if scarce != step.want {
			t.Errorf("after waits of %v in each %v, scarce is %v", step.waited, window, scarce)
		}
	}
}
