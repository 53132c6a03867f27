package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

func TestAMessageThatItsQueueTookLateUndoesNoLaterWrite(t *testing.T) {
	handle(t, func(h *handler) {
		m := h.stamped(0)
		h.runFor(10 * ms)
		h.do(&node.Op{Kind: node.Set, Value: []byte("cancelled"), ID: h.idAt(0)}, nil)
		h.runFor(3 * second)
		m.Sent = h.unstamped().Sent
		h.write(m, 0, "held", node.ErrBadID)
		h.reads("cancelled")
	})
}

func TestHeadersThatAreUsedAgainLongAfterKeepTheirOrder(t *testing.T) {
	handle(t, func(h *handler) {
		m := h.stamped(0)
		for _, value := range []string{"held", "charging", "charged", "paid"} {
			m.Sent = h.unstamped().Sent
			for range 2 {
				h.write(m, 0, value, nil)
			}
			h.reads(value)
			h.runFor(3 * second)
		}
	})
}
