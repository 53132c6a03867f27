package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stories of replication that is slow, and not broken.

// flow plays a story on links that are as wide as it leaves them, once they have
// carried their first reports.
func flow(t *testing.T, nodes []int, adjust func(*plan), story func(*world)) {
	direct(t, Chaos, nodes, adjust, func(w *world) {
		for _, p := range pipesBetween(w.machines, w.machines) {
			p.window = backlogBytes
		}
		w.runFor(second)
		story(w)
	})
}

// totals adds up the counters that these stories look at.
func (w *world) totals() (sum node.Counters) {
	for _, m := range w.machines {
		c := m.node.Status().Counters
		sum.Taken, sum.Repeated, sum.Paced = sum.Taken+c.Taken, sum.Repeated+c.Repeated, sum.Paced+c.Paced
	}
	return sum
}

// fewRepeats runs a story, in which at most so many entries in a hundred may come twice.
func (w *world) fewRepeats(percent uint64, story func()) {
	before := w.totals()
	story()
	after := w.totals()
	if taken, repeated := after.Taken-before.Taken, after.Repeated-before.Repeated; taken == 0 || 100*repeated > percent*taken {
		w.failf("%d entries came again, beside %d new ones", repeated, taken)
	}
}

// visibleBy fails unless m shows a region's writes of so long ago.
func (w *world) visibleBy(m *machine, region int, age stamp.Time) {
	if status := m.node.Status(); status.Now-status.Cut[region] > age {
		w.failf("%v shows region %d's writes after %v", m, region, (status.Now - status.Cut[region]).Duration())
	}
}

// narrow limits pipes to about a thousand small entries a second.
func narrow(pipes []*pipe) {
	for _, p := range pipes {
		p.window = 4000
	}
}

func smallSteps(p *plan) { p.tuning.BacklogStep = 4 }

func TestJitteryPlanesAreNotRepaired(t *testing.T) {
	flow(t, []int{3, 3, 3}, asItIs, func(w *world) {
		for _, m := range w.machines {
			w.load(m, 1000, 4*ms)
		}
		jitter := func(span stamp.Time) {
			for end := w.now + span; w.now < end; w.runFor(10 * ms) {
				if m := pick(w.dice, w.machines...); !m.paused {
					m.paused = true // too briefly for a link to time out
					w.undoAfter(w.between(10*ms, 50*ms), m.resume)
				}
			}
		}
		jitter(second)
		w.fewRepeats(5, func() { jitter(2 * second) })
	})
}

func TestAPausedPlaneIsRepairedWhenTheCutNeedsIt(t *testing.T) {
	flow(t, []int{3, 3}, asItIs, func(w *world) {
		w.load(w.regions[0][2], 1000, 4*ms)
		w.runFor(second)
		// Region 1 is left with one replica that has a plane, and one that has none.
		w.pauseFor(w.regions[0][0], second)
		w.pauseFor(w.regions[1][1], second)
		for range 90 {
			w.runFor(10 * ms)
			w.visibleBy(w.regions[1][2], 0, w.wan[0][1]+100*ms)
		}
	})
}

// The cut needs a replica whose own stream is late, so it keeps asking a peer. Its requests wait in a queue.
func TestRepairThroughAQueueSendsAnEntryOnce(t *testing.T) {
	flow(t, []int{3, 3}, asItIs, func(w *world) {
		w.load(w.regions[0][2], 1e6, 2*ms)
		w.runFor(second)
		w.pauseFor(w.regions[0][0], 4*second)
		w.pauseFor(w.regions[1][1], 4*second)
		asker := w.regions[1][0]
		for _, p := range pipesBetween([]*machine{asker}, w.regions[1]) {
			p.lag = 300 * ms
		}
		w.runFor(second)
		w.fewRepeats(5, func() { w.runFor(2 * second) })
		if held := asker.node.Status(); held.Now-held.Replicas[0].Watermark[0] > second {
			w.failf("%v holds region 0's writes of %v ago", asker, (held.Now - held.Replicas[0].Watermark[0]).Duration())
		}
	})
}

func TestABacklogCrossesOnce(t *testing.T) {
	flow(t, []int{3, 3, 3}, asItIs, func(w *world) {
		for _, m := range w.machines {
			w.load(m, 1e6, 10*ms)
		}
		mend := w.isolateRegion(0)
		w.runFor(4 * second)
		w.fewRepeats(5, func() {
			mend()
			w.runFor(second)
		})
		w.visibleBy(w.regions[0][0], 2, 200*ms)
	})
}

func TestWritersAreHeldToTheSlowestRegion(t *testing.T) {
	flow(t, []int{3, 3, 3}, smallSteps, func(w *world) {
		m, written := w.regions[0][0], 0
		narrow(pipesBetween(w.machines[:6], w.regions[2]))
		var write func()
		write = func() {
			if w.healed {
				return
			}
			m.enter()
			key := fmt.Appendf(nil, "flood:%d", w.IntN(1e6))
			m.node.Submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{key}, Value: key, Done: func(op *gateway.Op) {
				if op.Err == nil {
					written++
				} else if !errors.Is(op.Err, gateway.ErrBusy) {
					w.failf("a write got %v", op.Err)
				}
				w.after(2*ms, write)
			}})
			m.leave()
		}
		for range 20 {
			write()
		}
		w.runFor(4 * second)
		before := written
		for range 30 {
			w.runFor(100 * ms)
			w.visibleBy(w.regions[2][0], 0, 1200*ms)
		}
		if rate := (written - before) / 3; rate < 500 {
			w.failf("only %d writes a second were let through", rate)
		}
	})
}

func TestFaultsHoldNoWriterBack(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"a cut and a slow drain": func(w *world) {
			narrow(pipesBetween(w.machines[:6], w.regions[2]))
			mend := w.isolateRegion(2)
			w.runFor(3 * second)
			mend()
		},
		"a short cut":    func(w *world) { w.after(500*ms, w.isolateRegion(2)) },
		"a one-way cut":  func(w *world) { w.cutPipes(3*second, pipesBetween(w.regions[0], w.regions[2])...) },
		"a paused node":  func(w *world) { w.pauseFor(w.regions[2][0], 2*second) },
		"a crashed node": func(w *world) { w.crashFor(w.regions[2][0], 2*second) },
		"one slow node": func(w *world) {
			for _, p := range pipesBetween(w.machines[:6], w.regions[2][:1]) {
				p.window = 1
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			flow(t, []int{3, 3, 3}, func(p *plan) {
				smallSteps(p)
				p.wan[0][2], p.wan[2][0] = 112*ms, 112*ms
			}, func(w *world) {
				w.load(w.regions[0][0], 1e6, 3*ms)
				w.runFor(3 * second)
				fault(w)
				w.runFor(5 * second)
				if paced := w.totals().Paced; paced > 0 {
					w.failf("%d writes were held back", paced)
				}
				w.visibleBy(w.regions[2][1], 0, 300*ms)
			})
		})
	}
}

func TestALargeBacklogIsSharedByThePlanes(t *testing.T) {
	// One plane would take 3 s over it.
	for name, c := range map[string]struct {
		paused bool
		within stamp.Time
	}{"all there": {false, 2 * second}, "a carrier paused": {true, 4 * second}} {
		t.Run(name, func(t *testing.T) {
			flow(t, []int{3, 3}, func(p *plan) {
				p.shards, p.tuning.BacklogStep, p.tuning.ShareBytes, p.wan[0][1], p.wan[1][0] = 3, 4, 1000, 70*ms, 70*ms
			}, func(w *world) {
				narrow(pipesBetween(w.regions[0], w.regions[1]))
				mend := w.isolateRegion(1)
				m := w.regions[0][0]
				for i := range 3000 {
					m.enter()
					key := fmt.Appendf(nil, "missed:%d", i)
					m.node.Submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{key}, Value: key, Done: func(*gateway.Op) {}})
					m.leave()
					w.runFor(ms)
				}
				if mend(); c.paused {
					w.pauseFor(w.regions[1][1], c.within)
				}
				w.runFor(c.within)
				w.visibleBy(w.regions[1][0], 0, 200*ms)
			})
		})
	}
}
