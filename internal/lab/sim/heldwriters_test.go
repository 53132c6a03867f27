package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// floodIntoACut writes faster than the last of three regions can take, and then cuts. No write may be refused after that.
func (w *world) floodIntoACut(cut func()) {
	m, wasCut, stopped := w.regions[0][0], false, false
	narrow(pipesBetween(w.machines[:6], w.regions[2]))
	var write func()
	write = func() {
		key := fmt.Appendf(nil, "flood:%d", w.IntN(1e6))
		m.submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{key}, Value: key, Done: func(op *gateway.Op) {
			if wasCut && op.Err != nil {
				w.failf("a write got %v", op.Err)
			}
			if !stopped {
				w.after(2*ms, write)
			}
		}})
	}
	for range 20 {
		write()
	}
	w.runFor(4 * second)
	if w.totals().Paced == 0 {
		w.failf("the region did not lag")
	}
	cut()
	wasCut = true
	w.runFor(second)
	stopped = true
	w.runFor(20 * second)
}

func TestARegionThatIsCutOffWhileItLagsHoldsNoWriterBack(t *testing.T) {
	flow(t, []int{3, 3, 3}, smallSteps, func(w *world) {
		w.floodIntoACut(func() { w.after(2*second, w.isolateRegion(2)) })
	})
}

// It goes on sending, as one that is only overloaded does; see open_test.go.
func TestARegionThatStopsHearingWhileItLagsHoldsNoWriterBack(t *testing.T) {
	expectFailure(t, "a one-way cut", "a write got BUSY", Chaos, []int{3, 3, 3}, smallSteps, func(w *world) {
		w.runFor(second)
		w.floodIntoACut(func() { w.cutPipes(2*second, pipesBetween(w.machines[:6], w.regions[2])...) })
	})
}
