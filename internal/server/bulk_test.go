package server

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// loadModel is a node whose other calls take longer as its loaders write more.
type loadModel struct {
	pace      loadPace
	now, next time.Duration
	rand      *rand.Rand
}

// run returns the writes a second of a loader that could make 100,000, in the last of some seconds.
func (m *loadModel) run(seconds int, loading bool, callTakes func(rate float64) time.Duration) (last int) {
	const tick = 100 * time.Microsecond
	var rate float64
	for range seconds {
		last = 0
		for end := m.now + time.Second; m.now < end; m.now += tick {
			rate -= rate / 200
			if loading && m.now >= m.next {
				m.next = max(m.pace.nextStep(m.now)-leastLoadRest, m.now+loadStep*10*time.Microsecond)
				last, rate = last+loadStep, rate+loadStep*float64(time.Second/tick)/200
			}
			if callTakes != nil && m.now%sampleEvery == 0 {
				m.pace.sample(1, m.now, time.Duration(float64(callTakes(rate))*(0.5+m.rand.Float64())))
			}
		}
	}
	return last
}

func TestALoadTakesWhatOtherCallsLeave(t *testing.T) {
	const all, least = 90_000, int(time.Second / slowestWrite)
	fullAt := func(capacity float64) func(float64) time.Duration {
		return func(rate float64) time.Duration {
			return time.Duration(float64(time.Millisecond) / max(1-rate/capacity, 0.02))
		}
	}
	for name, c := range map[string]struct {
		calls    func(float64) time.Duration
		from, to int
	}{
		"no other calls":      {nil, all, 2 * all},
		"calls that keep up":  {fullAt(1e7), all, 2 * all},
		"calls that it slows": {fullAt(80_000), 12_000, 32_000},
		"no room at all":      {fullAt(1000), least, 2 * least},
	} {
		m := loadModel{rand: rand.New(rand.NewPCG(1, 2))}
		m.run(5, false, c.calls)
		if got := m.run(5, true, c.calls); got < c.from*9/10 || got > c.to {
			t.Errorf("%s: %d writes a second, want %d to %d", name, got, c.from, c.to)
		}
		if got := m.run(2, true, nil); got < all {
			t.Errorf("%s: %d writes a second once the calls have ended", name, got)
		}
	}
}

func TestOnlyALongRunOfWritesToManyKeysIsALoad(t *testing.T) {
	set := func(i int) []string { return []string{"WP.SET", fmt.Sprint(i), "v", "new", "ID", rawresp.NewID(0)} }
	for name, c := range map[string]struct {
		command func(i int) []string
		is      bool
	}{
		"many keys": {set, true},
		"plain":     {func(i int) []string { return []string{"SET", fmt.Sprint(i), "v"} }, true},
		"a hot key": {func(int) []string { return set(0) }, false},
		"a read among them": {func(i int) []string {
			if i == loadWrites/2 {
				return []string{"GET", "0"}
			}
			return set(i)
		}, false},
	} {
		r := start(t)
		conn := r.dial()
		for i := 0; i < loadWrites+2*loadStep; i += loadStep {
			var commands []byte
			for j := range loadStep {
				commands = resp.AppendCommand(commands, c.command(i+j)...)
			}
			if _, err := conn.Write(commands); err != nil {
				t.Fatal(err)
			}
			for range loadStep {
				if _, err := conn.Replies.Read(); err != nil {
					t.Fatal(err)
				}
			}
		}
		r.loads.mu.Lock()
		if is := r.loads.loadedAt != 0; is != c.is {
			t.Errorf("%s: paced = %v", name, is)
		}
		r.loads.mu.Unlock()
	}
}
