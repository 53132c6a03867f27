package patience

import (
	"testing"
	"time"
)

func TestOnlyLateAnswersInARowLengthenTheWait(t *testing.T) {
	const ms, due = time.Millisecond, 100 * time.Millisecond
	for name, c := range map[string]struct {
		answers           int
		took, apart, want time.Duration
	}{
		"prompt ones":   {10, due, time.Second, 0},
		"one pause":     {1, Most, time.Second, 0},
		"rare pauses":   {10, Most, 3 * halfLife, 0},
		"long cuts":     {10, Most + ms, Most, 0},
		"two at once":   {2, Most, 0, growth * due},
		"a starved one": {10, 400 * ms, time.Second, 800 * ms},
		"the longest":   {10, Most, Most, Most},
	} {
		var p Patience
		var now time.Duration
		for range c.answers {
			now += c.apart
			p.Answered(c.took, due, now)
		}
		if got, later := p.Wait(now), p.Wait(now+5*halfLife); got != c.want || later != 0 {
			t.Errorf("after %s the wait is %v, and later %v; want %v, and none", name, got, later, c.want)
		}
	}
}
