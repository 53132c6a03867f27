package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// These stories show wrong answers that are still open; see open_test.go.

func TestAWriteOutlivesAFillThatHasSteppedOverItsIDInAnotherRegion(t *testing.T) {
	expectFailure(t, "IDs that almost agree", "wrong value", Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.across(func(_, far *machine) {
			stepped := w.seatOp(gateway.Set, []byte("455"))
			stepped.ID = w.fillAfterDelete().Plus(2)
			w.insist(far, stepped)
		})
		w.expectSeat("455")
	})
}
