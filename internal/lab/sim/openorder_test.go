package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// This story of the order of a key's writes shows a bug that is still open; see open_test.go.

func TestASetThatCommitsAfterACutLeavesALaterHold(t *testing.T) {
	expectFailure(t, "a write that commits late", "wrong value", Chaos, []int{3}, asItIs, func(w *world) {
		order := w.deciders()
		w.part(order[2:], order[:2], 600*ms)
		w.expectError(w.attempt(order[2], w.seatOp(gateway.Set, []byte("blind"))), gateway.ErrTryAgain)
		w.expectReply(order[0], w.seatDecision("SET", "held", "NX"), "OK")
		w.expectSeat("held")
	})
}
