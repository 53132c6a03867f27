package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// Its links keep breaking, so the write is sent again and again, and no refusal is final.
// Each time a replica holds it for want of room.
func TestAWriteThatIsHeldAgainAndAgainIsRefused(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		entry, compacting := w.machines[3], w.machines[0].node
		compacting.PaceWriters(compacting.WrittenBytes() + 1000)
		w.must(entry, "first", gateway.Op{Kind: gateway.Set, Value: make([]byte, 1000)})
		w.runFor(300 * ms)
		answered := false
		op := &gateway.Op{Kind: gateway.Set, Keys: numberedKey(0), Done: func(*gateway.Op) { answered = true }}
		entry.submit(op)
		for end := w.now + 3*second; w.now < end && !answered; {
			w.runFor(200 * ms)
			for _, p := range entry.links() {
				p.sever(ms)
			}
		}
		if !answered || !errors.Is(op.Err, gateway.ErrTryAgain) {
			w.failf("answered %t, with %v", answered, op.Err)
		}
		compacting.PaceWriters(0)
	})
}
