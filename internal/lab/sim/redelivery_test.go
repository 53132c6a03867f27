package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// fillBriefly makes a fill, and waits until it has expired.
func (h *handler) fillBriefly(wait stamp.Time) {
	miss := h.do(&gateway.Op{Load: new(wire.LoadOptions)}, nil)
	h.do(&gateway.Op{Kind: gateway.Fill, Ticket: miss.Results[0].Ticket, Value: []byte("row"), TTL: 2 * ms}, nil)
	h.runFor(wait)
}

// Each fill's version lies above the last, so only the first one's miss names the delete.
func TestARedeliveryThatOnlyFillsHaveFollowedIsNotStale(t *testing.T) {
	for name, wait := range map[string]stamp.Time{"unsettled": 3 * ms, "settled": 200 * ms} {
		t.Run(name, func(t *testing.T) {
			handle(t, func(h *handler) {
				sent := h.stamped()
				h.write(sent, 0, "", nil)
				for range 3 {
					h.fillBriefly(wait)
					h.write(sent, 0, "", nil)
				}
				h.fill("row")
				h.write(sent, 0, "", nil)
				h.reads("row")
			})
		})
	}
}

func TestFillsHideNoLaterMessageOfTheSameTime(t *testing.T) {
	handle(t, func(h *handler) {
		first, next := h.stamped(), h.stamped()
		h.write(first, 0, "old", nil)
		h.write(next, 0, "", nil)
		for range 3 {
			h.fillBriefly(100 * ms)
			h.write(first, 0, "old", gateway.ErrStale)
		}
	})
}
