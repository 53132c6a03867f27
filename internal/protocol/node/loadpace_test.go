package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// loadModel is a node whose neighbours' calls take longer as its load writes more, and who tell of that now and then.
type loadModel struct {
	pace             loadPace
	now, next, heard stamp.Time
	// every is the least time between two steps of the load.
	every stamp.Time
}

// run returns the writes a second of a load that could make 100,000, in the last half of some seconds.
func (m *loadModel) run(seconds int, loading bool, delayAt func(rate int64) stamp.Time) int {
	const step, tick, pingEvery = 100, ms, 250 * ms
	made, end := 0, m.now+stamp.Time(seconds)*stamp.Second
	for m.now < end {
		m.now += tick
		if loading && m.now >= m.next {
			m.next = m.now + max(m.pace.rest(step, m.now), m.every)
			if end-m.now < stamp.Time(seconds)*stamp.Second/2 {
				made += step
			}
		}
		if m.now%pingEvery == 0 {
			m.heard = delayAt(m.pace.writes.rate)
		}
		if m.now%loadPaceEvery == 0 {
			m.pace.follow(m.heard, m.now)
		}
	}
	return 2 * made / seconds
}

func TestALoadTakesWhatOtherCallsLeave(t *testing.T) {
	const all = 100_000
	noReaders := func(int64) stamp.Time { return 0 }
	fullAt := func(capacity float64) func(int64) stamp.Time {
		return func(rate int64) stamp.Time { return stamp.Time(float64(ms) / max(1-float64(rate)/capacity, 0.05)) }
	}
	for name, c := range map[string]struct {
		delayAt  func(int64) stamp.Time
		from, to int
	}{
		"no readers":            {noReaders, all, all},
		"readers that keep up":  {fullAt(1e6), all, all},
		"readers that it slows": {fullAt(90_000), 8000, 30_000},
		"no room at all":        {func(rate int64) stamp.Time { return ms + 2*stamp.Time(rate) }, leastLoadRate, 2 * leastLoadRate},
	} {
		var m loadModel
		m.run(6, false, c.delayAt)
		if got := m.run(20, true, c.delayAt); got < c.from || got > c.to {
			t.Errorf("%s: %d writes a second, want %d to %d", name, got, c.from, c.to)
		}
		if got := m.run(2, true, noReaders); got < all {
			t.Errorf("%s: %d writes a second once the readers have left", name, got)
		}
	}
}

func TestASteadyWriterKeepsItsRateThroughADelayOfAnotherCause(t *testing.T) {
	const rate = 20_000
	m := loadModel{every: 5 * ms}
	m.run(40, true, func(int64) stamp.Time { return ms })
	if got := m.run(4, true, func(int64) stamp.Time { return 10 * ms }); got < rate*9/10 {
		t.Errorf("it made %d writes a second of %d", got, rate)
	}
}
