package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

var hungers = map[string]hunger{
	"short waits":        {gap: 40 * ms, near: 10 * ms, far: 10 * ms},
	"long waits":         {gap: 300 * ms, near: 50 * ms, far: 50 * ms},
	"a slow network":     {gap: 40 * ms, near: 400 * ms, far: 400 * ms},
	"far input is last":  {gap: 100 * ms, near: 100 * ms, far: 900 * ms},
	"seconds of backlog": {gap: 100 * ms, near: 1500 * ms, far: 2 * second},
}

// starved plays a story in three busy regions. The machine to starve is an aggregator, and the story may end its hunger.
func starved(t *testing.T, h hunger, adjust func(*plan), story func(w *world, slow *machine, feed func())) {
	flow(t, []int{3, 3, 3}, adjust, func(w *world) {
		slow := w.regions[1][0]
		for _, m := range w.machines {
			if m != slow {
				w.load(m, 1e6, 3*ms)
			}
		}
		w.clients, w.hops, w.think = 20, 10, 5*ms
		w.startClients()
		w.runFor(second)
		story(w, slow, w.starve(slow, h))
	})
}

func (m *machine) counters() node.Counters { return m.node.Status().Counters }

// keepsUp runs for a while, in which the other machines must show and hold all regions' writes soon after they could arrive.
func (w *world) keepsUp(slow *machine, span stamp.Time) {
	const shown, held = 50 * ms, 150 * ms
	for end := w.now + span; w.now < end; w.runFor(50 * ms) {
		for _, m := range w.machines {
			for r := range w.regions {
				if m == slow || r == m.region || m.node == nil {
					continue
				}
				w.visibleBy(m, r, w.wan[r][m.region]+shown)
				status := m.node.Status()
				if lag, _ := status.ReplicationLag(stamp.Region(r)); lag > w.wan[r][m.region]+held {
					w.failf("%v is %v behind region %d", m, lag.Duration(), r)
				}
			}
		}
	}
}

func TestAStarvedMachineHoldsNobodyBackAndGetsNothingTwice(t *testing.T) {
	for name, h := range hungers {
		t.Run(name, func(t *testing.T) {
			starved(t, h, asItIs, func(w *world, slow *machine, feed func()) {
				// The hunger begins at a stroke, which looks like a dead link until its bytes arrive.
				w.keepsUp(slow, 2*second+2*h.far)
				before := slow.counters()
				w.keepsUp(slow, 3*second)
				after := slow.counters()
				if taken, repeated := after.Taken-before.Taken, after.Repeated-before.Repeated; taken == 0 || 20*repeated > taken {
					w.failf("%d entries came again, beside %d new ones", repeated, taken)
				}
				feed()
				w.keepsUp(slow, h.far+500*ms)
				w.keepsUp(nil, 200*ms)
				if paced := w.totals().Paced; paced > 0 {
					w.failf("%d writes were held back", paced)
				}
			})
		})
	}
}

func TestAStarvedMachineShedsItsStreamsAndGetsThemBack(t *testing.T) {
	starved(t, hungers["a slow network"], asItIs, func(w *world, slow *machine, feed func()) {
		// share is the bytes that it sends to another region, in percent of a peer's.
		share := func() int {
			sent := map[*machine]int{}
			w.tap = func(p *pipe, batch []byte) {
				if p.to.region == 0 {
					sent[p.from] += len(batch)
				}
			}
			w.runFor(second)
			return 100 * sent[slow] / sent[w.regions[1][1]]
		}
		w.runFor(2 * second)
		if got := share(); got > 25 {
			w.failf("starved, it sends %d%% as much as its peer", got)
		}
		feed()
		w.runFor(3 * second)
		if got := share(); got < 90 {
			w.failf("fed, it sends %d%% as much as its peer", got)
		}
	})
}

// The other two streams to the first region stop, so the one that stands by is all that is left.
func TestAStreamThatStandsByTakesOverFromThoseThatFail(t *testing.T) {
	flow(t, []int{3, 3}, asItIs, func(w *world) {
		from, to := w.regions[1], w.regions[0]
		w.load(from[1], 1e6, 3*ms)
		const lag = 300 * ms
		from[0].pipes[to[0].index].lag += lag
		w.runFor(2 * second)
		w.cutPipes(3*second, pipesBetween(from[1:], to)...)
		for range 50 {
			w.runFor(50 * ms)
			w.visibleBy(to[1], 1, 3*lag)
		}
	})
}

func TestAStarvedMachineCatchesUpWhenTheLogsHaveRunOut(t *testing.T) {
	const logBytes = 64 << 10
	starved(t, hungers["seconds of backlog"], func(p *plan) { p.tuning.LogBytes = logBytes }, func(w *world, slow *machine, feed func()) {
		var into []*pipe
		for _, p := range slow.links() {
			into = append(into, p.back)
		}
		narrow(into)
		for range 12 {
			w.keepsUp(slow, 500*ms)
			for _, m := range w.machines {
				// A replica keeps what one that is in touch lacks of the last two seconds, whatever the cap.
				if got := m.node.Status().LogBytes; got > 32*logBytes {
					w.failf("%v keeps %d bytes of logs", m, got)
				}
			}
		}
		for _, p := range into {
			p.window = backlogBytes
		}
		feed()
		w.keepsUp(slow, 4*second)
		w.keepsUp(nil, 200*ms)
		if copies, paced := slow.counters().Copies, w.totals().Paced; copies == 0 || paced > 0 {
			w.failf("it made %d copies, and %d writes were held back", copies, paced)
		}
	})
}

func TestAStarvedMachineBesideADeadOneHoldsNoOtherRegionsWriterBack(t *testing.T) {
	starved(t, hunger{gap: 40 * ms, near: 500 * ms, far: 500 * ms}, asItIs, func(w *world, _ *machine, feed func()) {
		defer feed()
		w.runFor(second)
		w.crashFor(w.regions[1][1], 7*second)
		w.runFor(7*second - ms)
		for _, m := range slices.Concat(w.regions[0], w.regions[2]) {
			if paced := m.counters().Paced; paced > 0 {
				w.failf("%v held %d writes back", m, paced)
			}
		}
	})
}

// Two pauses each hold up one stream between the regions. Just after them, crashes end all but one of the streams.
func TestAPauseLeavesNoStreamStandingBy(t *testing.T) {
	for name, paused := range map[string][2]int{"the sender": {1, 0}, "the receiver": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			flow(t, []int{3, 3}, asItIs, func(w *world) {
				from, to := w.regions[1], w.regions[0]
				const lag = 100 * ms
				for _, p := range pipesBetween(from, to) {
					p.lag, p.back.lag = p.lag+lag, p.back.lag+lag
				}
				w.load(from[1], 1e6, 3*ms)
				w.runFor(4 * second)
				w.pauseFor(from[paused[0]], 2*second)
				w.pauseFor(to[paused[1]], 2*second)
				w.runFor(3 * second)
				w.crashFor(from[2], 2*second)
				w.crashFor(to[0], 2*second)
				for range 100 {
					w.runFor(10 * ms)
					w.visibleBy(to[1], 1, w.wan[1][0]+lag+100*ms)
				}
			})
		})
	}
}
