package overload

import (
	"testing"
	"time"
)

func TestResendsAreRestrainedWhileTheyAreManyAndCallsQueue(t *testing.T) {
	const ms = time.Millisecond
	var b Budget
	var calls, resends uint64
	for _, step := range []struct {
		what           string
		calls, resends uint64
		queueing, want time.Duration
	}{
		{"a tenth", 1e6, 1e5, 10 * ms, 0},
		{"the reserve", 0, resendReserve, 10 * ms, 0},
		{"one more", 0, 1, 10 * ms, 160 * ms},
		{"a storm", 0, 1e6, time.Second, hopelessWait},
		{"the end of the queue", 0, 0, 0, 0},
		{"a little work", resendReserve * resendCost, 0, 10 * ms, 0},
	} {
		calls, resends = calls+step.calls, resends+step.resends
		if got := b.Note(calls, resends, step.queueing); got != step.want {
			t.Errorf("after %s, resends wait %v longer, not %v", step.what, got, step.want)
		}
	}
}
