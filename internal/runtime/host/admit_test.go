package host

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func TestOnlyAFewLoneReadsPassTheQueue(t *testing.T) {
	h, read, write := new(Host), new(Call), &Call{Op: gateway.Op{Kind: gateway.Set}}
	if h.passesQueue([]*Call{read, read}) || h.passesQueue([]*Call{write}) {
		t.Error("a batch or a write has passed")
	}
	for i := range maxPassing + 1 {
		if passes := h.passesQueue([]*Call{read}); passes != (i < maxPassing) {
			t.Errorf("read %d passes: %v", i, passes)
		}
	}
}
