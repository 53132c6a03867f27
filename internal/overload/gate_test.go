package overload

import (
	"testing"
	"time"
)

const (
	step = time.Millisecond
	// capacity is how many calls the model's server ends in a step.
	capacity = 50
	// A session makes sessionCalls, each hopSteps after the one before.
	sessionCalls, hopSteps = 5, 30
	// peak is how many sessions a step the server can take.
	peak = capacity / sessionCalls
)

type call struct {
	sent time.Duration
	// made is how many calls its session has made before.
	made int
}

// model is a server with one queue behind a Gate, in simulated time.
type model struct {
	gate  Gate
	now   time.Duration
	queue []call
	// hopping has the sessions that are between calls, by when they return.
	hopping map[time.Duration][]call
	// loops makes each session that ends start another, as a fixed number of callers do.
	loops bool
	// counts says that the Gate is told the queue's length, as a client's is.
	counts bool
	// fills is how many end beside each call.
	fills int
}

// outcome is what happened in one run.
type outcome struct {
	served, turnedAway int
	longestWait        time.Duration
}

// run offers so many sessions a step to a server of some speed.
func (m *model) run(span time.Duration, sessions, speed int) (o outcome) {
	if m.hopping == nil {
		m.hopping = map[time.Duration][]call{}
	}
	for end := m.now + span; m.now < end; m.now += step {
		m.queue = append(m.queue, m.hopping[m.now]...)
		delete(m.hopping, m.now)
		for range sessions {
			m.begin(&o)
		}
		for range min(speed, len(m.queue)) {
			m.serve(&o)
		}
	}
	return o
}

func (m *model) begin(o *outcome) {
	if m.gate.TurnsAway(m.now, 1) {
		o.turnedAway++
	} else {
		m.queue = append(m.queue, call{sent: m.now})
	}
}

func (m *model) serve(o *outcome) {
	c, wait := m.queue[0], m.now-m.queue[0].sent
	m.queue = m.queue[1:]
	o.served, o.longestWait = o.served+1, max(o.longestWait, wait)
	calls := Calls{Later: 1, Waited: wait, Fills: m.fills}
	if c.made == 0 {
		calls = Calls{First: 1, Fills: m.fills}
	}
	if m.counts {
		calls.Queue = len(m.queue) + 1
	}
	m.gate.Note(m.now, calls)
	if back := m.now + hopSteps*step; c.made+1 < sessionCalls {
		m.hopping[back] = append(m.hopping[back], call{back, c.made + 1})
	} else if m.loops {
		m.begin(o)
	}
}

func TestGate(t *testing.T) {
	for name, counts := range map[string]bool{"node": false, "client": true} {
		t.Run(name+"/sheds overload and then forgets it", func(t *testing.T) { testOverload(t, counts) })
		t.Run(name+"/bears a queue that does not grow", func(t *testing.T) { testLongQueues(t, counts) })
	}
}

func testOverload(t *testing.T, counts bool) {
	for _, offered := range []int{peak * 3 / 2, 2 * peak, 4 * peak} {
		m := model{counts: counts}
		m.run(time.Second, peak/2, capacity)
		m.run(8*time.Second, offered, capacity)
		const span = 5 * time.Second
		held := m.run(span, offered, capacity)
		if most := capacity * int(span/step); held.served < most*9/10 || held.longestWait > 3*maxTarget {
			t.Errorf("offered %d: %+v, where %d calls could be served", offered, held, most)
		}
		m.run(2*time.Second, peak*9/10, capacity)
		if after := m.run(span, peak*9/10, capacity); after.turnedAway > 0 || m.gate.Congested(m.now) {
			t.Errorf("after %d were offered: %+v", offered, after)
		}
	}
}

func testLongQueues(t *testing.T, counts bool) {
	for name, disturb := range map[string]func(m *model) outcome{
		"a pause":           func(m *model) outcome { return m.run(1500*time.Millisecond, peak/2, 0) },
		"a slow moment":     func(m *model) outcome { return m.run(400*time.Millisecond, peak/2, capacity/10) },
		"a burst":           func(m *model) outcome { return m.run(step, 10_000, capacity) },
		"a slow idle node":  func(m *model) outcome { return m.run(time.Second, 0, 1) },
		"a stuttering node": stutter,
		"many callers": func(m *model) outcome {
			m.run(time.Second, 0, capacity)
			m.loops = true
			defer func() { m.loops = false }()
			m.run(step, 10_000, capacity)
			slow := m.run(10*time.Second, 0, capacity/2)
			slow.turnedAway += m.run(10*time.Second, 0, capacity).turnedAway
			return slow
		},
		"a flood of fills": func(m *model) outcome {
			m.fills = 2
			return m.run(2*time.Second, 2*peak, capacity)
		},
	} {
		m := model{counts: counts}
		m.run(time.Second, peak/2, capacity)
		during, after := disturb(&m), m.run(10*time.Second, peak/2, capacity)
		if during.turnedAway+after.turnedAway > 0 || max(during.longestWait, after.longestWait) < standingWait {
			t.Errorf("%s: %+v, and then %+v", name, during, after)
		}
	}
}

// stutter is a server beside a busy neighbour, which runs half of the time.
func stutter(m *model) (all outcome) {
	for range 20 {
		stopped, running := m.run(200*time.Millisecond, peak/3, 0), m.run(200*time.Millisecond, peak/3, capacity)
		all.turnedAway += stopped.turnedAway + running.turnedAway
		all.longestWait = max(all.longestWait, running.longestWait)
	}
	return all
}
