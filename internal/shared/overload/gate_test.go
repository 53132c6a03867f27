package overload

import (
	"cmp"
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
	// calls, unless zero, replaces sessionCalls.
	calls int
	// fills is how many end beside each call.
	fills int
	// delay is added to every wait, whatever the load.
	delay time.Duration
	// counts has it ask whether the gate is Full, as a client does.
	counts bool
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
	if m.gate.Shut(m.now) || m.counts && m.gate.Full(m.now, len(m.queue)) {
		o.turnedAway++
	} else {
		m.queue = append(m.queue, call{sent: m.now})
	}
}

func (m *model) serve(o *outcome) {
	c, wait := m.queue[0], m.now-m.queue[0].sent
	m.queue = m.queue[1:]
	o.served, o.longestWait = o.served+1, max(o.longestWait, wait)
	calls := Calls{Later: 1, Waited: wait + m.delay, Fills: m.fills}
	if c.made == 0 {
		calls = Calls{First: 1, Fills: m.fills}
	}
	m.gate.Note(m.now, calls)
	if back := m.now + hopSteps*step; c.made+1 < cmp.Or(m.calls, sessionCalls) {
		m.hopping[back] = append(m.hopping[back], call{back, c.made + 1})
	} else if m.loops {
		m.begin(o)
	}
}

func TestOverloadIsShedAndThenForgotten(t *testing.T) {
	for _, calls := range []int{2, sessionCalls, 25} {
		testOverload(t, calls)
	}
}

func testOverload(t *testing.T, calls int) {
	peak := capacity / calls
	for _, offered := range []int{peak * 3 / 2, 2 * peak, 4 * peak} {
		m := model{calls: calls}
		m.run(time.Second, peak/2, capacity)
		m.run(8*time.Second, offered, capacity)
		const span = 5 * time.Second
		held := m.run(span, offered, capacity)
		if most := capacity * int(span/step); held.served < most*9/10 || held.longestWait > 240*time.Millisecond {
			t.Errorf("offered %d: %+v, where %d calls could be served", offered, held, most)
		}
		t.Logf("%d calls a session, %d offered: %+v", calls, offered, held)
		m.run(2*time.Second, peak*9/10, capacity)
		if after := m.run(span, peak*9/10, capacity); after.turnedAway > 0 || m.gate.Congested(m.now) {
			t.Errorf("after %d were offered: %+v", offered, after)
		}
	}
}

func TestAWaitThatSheddingCannotCureEndsTheOverload(t *testing.T) {
	for _, delay := range []time.Duration{60 * step, 90 * step, 115 * step} {
		m := model{}
		m.run(time.Second, peak/2, capacity)
		m.delay = delay
		if o := m.run(3*time.Second, 2*peak, capacity); o.turnedAway == 0 {
			t.Errorf("with a delay of %v, twice the load was let in", delay)
		}
		m.run(baselineLasts+time.Second, peak/2, capacity)
		if o := m.run(10*time.Second, peak/2, capacity); o.turnedAway > 0 {
			t.Errorf("with a delay of %v, a server that is half idle turned %d away", delay, o.turnedAway)
		}
	}
}

func TestQueueThatDoesNotGrowIsBorne(t *testing.T) {
	for name, disturb := range map[string]func(m *model) outcome{
		"a pause":           func(m *model) outcome { return m.run(1500*time.Millisecond, peak/2, 0) },
		"a slow moment":     func(m *model) outcome { return m.run(400*time.Millisecond, peak/2, capacity/10) },
		"a burst":           func(m *model) outcome { return m.run(step, 10_000, capacity) },
		"a slow idle node":  func(m *model) outcome { return m.run(time.Second, 0, 1) },
		"a stuttering node": stutter,
		"a busy machine":    busy,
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
		m := model{}
		m.run(time.Second, peak/2, capacity)
		during, after := disturb(&m), m.run(10*time.Second, peak/2, capacity)
		if during.turnedAway+after.turnedAway > 0 || max(during.longestWait, after.longestWait) < 60*time.Millisecond {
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

// busy is a server at nine tenths of its peak, on a machine that stalls for 20 to 50 ms
// in every 100, and for 200 ms every two seconds.
func busy(m *model) (all outcome) {
	for i := range 300 {
		stall, run := time.Duration(20+i*7%31)*step, 65*step
		if i%20 == 0 {
			stall = 200 * step
		}
		stopped, running := m.run(stall, peak*9/10, 0), m.run(run, peak*9/10, capacity*5/3)
		all.turnedAway += stopped.turnedAway + running.turnedAway
		all.longestWait = max(all.longestWait, running.longestWait)
	}
	return all
}

// A starved process gets its answers in clumps, and nothing between them shuts the gate.
func TestAGateThatHearsNothingLetsInNoMoreThanItCanServe(t *testing.T) {
	const stall, turn = 600 * time.Millisecond, 200 * time.Millisecond
	longestQueue := func(counts bool) (longest, served int) {
		m := model{counts: counts}
		m.run(8*time.Second, 2*peak, capacity)
		for range 20 {
			m.run(stall, 2*peak, 0)
			longest = max(longest, len(m.queue))
			served += m.run(turn, 2*peak, capacity).served
		}
		m.run(3*time.Second, peak/2, capacity)
		if after := m.run(time.Second, peak*9/10, capacity); counts && after.turnedAway > 0 {
			t.Errorf("afterwards: %+v", after)
		}
		return longest, served
	}
	blind, _ := longestQueue(false)
	longest, served := longestQueue(true)
	if most := 20 * capacity * int(turn/step); longest > capacity*int(turn/step) || blind < 2*longest || served < most*9/10 {
		t.Errorf("%d calls waited, against %d with no count, and %d of %d were served", longest, blind, served, most)
	}
}

func TestCallsOnALongWayLeaveRoomForOthers(t *testing.T) {
	const way = time.Second
	m := model{}
	m.run(8*time.Second, 2*peak, capacity)
	for end := m.now + 2*window; m.now < end; m.now += step {
		m.gate.Note(m.now, Calls{Later: 1, Waited: shutWait, Excused: way})
	}
	if onTheWay := int(way / step); m.gate.Full(m.now, onTheWay) || !m.gate.Full(m.now, 2*onTheWay) || m.gate.Full(m.now+roomLasts, 2*onTheWay) {
		t.Errorf("there is room for %d, with %d on the way", m.gate.room.Load(), onTheWay)
	}
}
