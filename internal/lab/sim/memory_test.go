package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A replica takes a write, and leaves office before it hears the outcome. The other
// two are full by then.
func TestAWriteThatMayHaveLandedGetsNoOOM(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		leaver, peers, entry := w.machines[0], w.machines[1:3], w.machines[3]
		w.set(entry, 0, newSession())
		w.runFor(200 * ms)
		w.squeezed = true
		for _, m := range peers {
			m.pipes[leaver.index].lag = 150 * ms
			m.arenas[0].Charge(memoryLimit)
			defer m.arenas[0].Charge(-memoryLimit)
		}
		w.runFor(50 * ms)
		w.after(ms, func() {
			w.edit(0, func(region *topology.Region) { region.Groups[0][0].Next = topology.Claim{Node: leaver.id, Grant: 2} })
			leaver.learn(w.control.current)
		})
		w.expect(gateway.ErrTryAgain, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 0, entry, newSession(), nil)))
		for _, m := range peers {
			m.pipes[leaver.index].lag = 0
		}
	})
}

func littleMemory(p *plan) { p.memory = 48 << 20 }

// pour has m write 16 MB a second in ten bursts, over so many keys, and returns how
// many writes got OOM. No node may pass its limit meanwhile.
func (w *world) pour(m *machine, keys int, span stamp.Time) (refused int) {
	value := make([]byte, 16<<10)
	done := func(op *gateway.Op) {
		if errors.Is(op.Err, gateway.ErrOOM) {
			refused++
		}
	}
	began := w.now
	w.watchMemory(span, func() {
		for i := 0; i < 5 && (w.now-began)%(100*ms) < 20*ms; i++ {
			m.enter()
			m.node.Submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{fmt.Appendf(nil, "%v:%d", m, w.IntN(keys))}, Value: value, Done: done})
			m.leave()
		}
	})
	return refused
}

// watchMemory does something every millisecond, and fails if a node passes its limit.
func (w *world) watchMemory(span stamp.Time, do func()) {
	for end := w.now + span; w.now < end; w.runFor(ms) {
		do()
		for _, m := range w.machines {
			if m.node != nil && m.node.Status().MemoryBytes > w.memory {
				w.failf("%v uses %d bytes of %d", m, m.node.Status().MemoryBytes, w.memory)
			}
		}
	}
}

// Logs borrow memory during a cut, and that must not count as data.
func TestOverwritesDuringACutGetNoOOM(t *testing.T) {
	for delay := stamp.Time(0); delay < 170*ms; delay += 35 * ms {
		t.Run(delay.Duration().String(), func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, littleMemory, func(w *world) {
				w.runFor(second + delay)
				defer w.isolateRegion(1)()
				if refused := w.pour(w.machines[0], 100, 700*ms); refused > 0 {
					w.failf("%d writes got OOM", refused)
				}
			})
		})
	}
}

// A source keeps its logs for a copier, past their cap, until it gives up on it.
func TestLogsKeptForASilentCopierCountAsMemory(t *testing.T) {
	direct(t, Chaos, []int{3}, littleMemory, func(w *world) {
		copier := w.machines[2]
		w.pour(w.machines[0], 300, 500*ms)
		restore([]*machine{copier})
		copier.start()
		for copier.node.Status().Counters.CopiedBytes == 0 {
			w.runFor(100)
		}
		w.pauseFor(copier, 2*second)
		w.pour(w.machines[0], 300, 2*second)
	})
}

// Logs have borrowed memory for a node that is down when the cut begins. Each side then
// fills up, and every node must stay within its limit after the healing.
func TestBothSidesOfACutFitThoughLogsHadBorrowed(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, littleMemory, func(w *world) {
		for _, region := range w.regions {
			w.pauseFor(region[2], recoverWithin)
		}
		w.pour(w.machines[0], 10, second)
		mend := w.isolateRegion(1)
		w.runFor(second)
		for _, region := range w.regions {
			if w.pour(region[0], 1<<30, 3*second) == 0 {
				w.failf("%v has not filled up", region[0])
			}
		}
		mend()
		w.watchMemory(2*second, func() {})
	})
}

// A cached absence is a fill like any other, and takes room. One that is only told takes none.
func TestAFullShardRefusesToCacheAnAbsenceButIsToldOfIt(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		for _, m := range w.machines {
			m.arenas[0].Charge(memoryLimit)
			defer m.arenas[0].Charge(-memoryLimit)
		}
		w.runFor(200 * ms)
		for ttl, want := range []error{nil, gateway.ErrOOM} {
			key := fmt.Sprint("row:", ttl)
			miss := w.must(w.machines[0], key, gateway.Op{Kind: gateway.Get, Load: new(wire.LoadOptions)})
			fill := gateway.Op{Kind: gateway.Fill, Token: miss.Token, Ticket: miss.Results[0].Ticket, TTL: stamp.Time(ttl) * second}
			fill.Ticket.Absent = true
			if err := w.do(w.machines[0], key, fill).Err; !errors.Is(err, want) {
				w.failf("an absence for %d s gave %v", ttl, err)
			}
		}
	})
}
