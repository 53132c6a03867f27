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
		{1, waits{100 * us, 10}, 10 * us},
		{2, waits{9000 * us, 3}, 3000 * us},
		{1, waits{900 * us, 12}, 400 * us},
		{1, waits{900 * us, 12}, 0},
		{2, waits{5 * us, 1}, 0}, // a new thread has the ID of one that ended
	} {
		if got := m.note(look.thread, look.sum); got != look.want {
			t.Errorf("look %d gave %v, want %v", i, got, look.want)
		}
	}
}
