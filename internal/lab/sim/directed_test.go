package sim

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Directed schedules play a story that chance seldom tells. The seed varies
// only its timing.

var (
	storySeeds = flag.Uint64("story-seeds", 3, "how many timings of each directed schedule to run")
	storyTrace = flag.Bool("story-trace", false, "print directed schedules, with their traffic")
)

// direct plays a script on a sound cluster with so many nodes in each region.
func direct(t *testing.T, scenario Scenario, nodes []int, adjust func(*plan), script func(*world)) {
	t.Parallel()
	for seed := range *storySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if err := playStory(seed, scenario, nodes, adjust, script); errors.Is(err, errNoSwitches) {
				t.Skip(err)
			} else if err != nil {
				t.Fatal(err)
			}
		})
	}
}

var errNoSwitches = errors.New("this story needs -tags invariants")

func playStory(seed uint64, scenario Scenario, nodes []int, adjust func(*plan), script func(*world)) error {
	return newWorld(seed, Options{}).tell(scenario, nodes, adjust, script).Err
}

func (w *world) tell(scenario Scenario, nodes []int, adjust func(*plan), script func(*world)) Result {
	if *storyTrace {
		w.opts.Trace, w.opts.Traffic = os.Stdout, true
	}
	w.plan = plan{
		scenario: scenario, nodes: nodes, shards: 1, tuning: node.DefaultTuning(), length: second, lan: 300,
		wan:     [maxRegions][maxRegions]stamp.Time{{0, 10 * ms, 70 * ms}, {10 * ms, 0, 75 * ms}, {70 * ms, 75 * ms, 0}},
		clients: 4, think: 10 * ms, updates: 30,
	}
	adjust(&w.plan)
	if w.tuning.Switches != 0 && !invariants.Enabled {
		return Result{Err: errNoSwitches}
	}
	for i := range 4 {
		w.keys = append(w.keys, w.newKey(w.dice, i))
	}
	return w.run(func() {
		if w.awaitReady(); w.allHomed {
			w.changeHomes(topology.HomeChange{Do: topology.SetHome})
			w.runFor(second)
		}
		script(w)
	})
}

func asItIs(*plan) {}

// homed has a story of several regions take decisions, as an operator would.
func homed(adjust func(*plan)) func(*plan) {
	return func(p *plan) {
		adjust(p)
		p.allHomed = true
	}
}

// crossing lets a story's writes cross its decisions between regions, which leaves it the time to put a fault in between.
func crossing(adjust func(*plan)) func(*plan) {
	return func(p *plan) {
		adjust(p)
		p.tuning.Switches |= nodeview.OverlookHomes
	}
}

// ask makes one call, and returns it once it has been answered and judged.
func (w *world) ask(c *call) *call {
	answered := false
	c.then = func(*call) { answered = true }
	if w.send(c, 0); !w.runUntil(w.now+second, func() bool { return answered }) {
		w.failf("never answered: %v", c)
	}
	return c
}

func (w *world) get(m *machine, key int, s session) *call {
	return w.ask(&call{m: m, keys: []int{key}, session: s})
}

// set makes a write that must succeed, and returns its session.
func (w *world) set(m *machine, key int, s session) session {
	c := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, key, m, s, nil))
	if c.op.Err != nil {
		w.failf("refused: %v: %v", c, c.op.Err)
	}
	return c.session
}

// load has m write keys that the oracle knows nothing of, until the run heals.
func (w *world) load(m *machine, keys int, every stamp.Time) {
	if w.healed {
		return
	}
	m.whenRunning(func() {
		m.enter()
		key := fmt.Appendf(nil, "load:%d", w.IntN(keys))
		m.node.Submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{key}, Value: key, Token: token.Token{}, Done: func(*gateway.Op) {}})
		m.leave()
	})
	w.after(every, func() { w.load(m, keys, every) })
}
