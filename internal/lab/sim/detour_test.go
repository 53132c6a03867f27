package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The third region's reports run ahead of the direct stream, and come only every 100 ms.
func TestAQuickerDetourMakesNoSoundRegionLookLate(t *testing.T) {
	detour := func(p *plan) {
		p.wan = [maxRegions][maxRegions]stamp.Time{{0, 112 * ms, 3 * ms}, {112 * ms, 0, 3 * ms}, {3 * ms, 3 * ms, 0}}
	}
	direct(t, Chaos, []int{3, 3, 3}, detour, func(w *world) {
		w.runFor(2 * second)
		for range 20 {
			s := w.set(w.regions[0][0], 0, newSession())
			w.runFor(w.between(35*ms, 45*ms)) // so its past arrives just within the write's wait
			w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(0)}, 1, w.regions[1][0], s, nil)))
		}
	})
}
