package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestACopyOfADeletedSetErasesNoLaterFill(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		set := gateway.Op{Kind: gateway.Set, Value: []byte("399"), ID: stamp.Version{Time: m.clock(), Rand: 1}}
		w.must(m, "fare", gateway.Op{Kind: gateway.Del, Token: w.must(m, "fare", set).Token})
		w.runFor(second)
		fill := w.loadRow(m, "fare", "455")
		filled := func() bool {
			return w.must(m, "fare", gateway.Op{Kind: gateway.Get, Token: fill.Token}).Results[0].Found
		}
		if w.runFor(second); !filled() {
			w.failf("the fill was not taken")
		}
		w.must(m, "fare", set)
		if w.runFor(second); !filled() {
			w.failf("the fill is gone")
		}
	})
}

func TestALateExtensionRevivesAnExpiredKeyButNoDeletedOne(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, far, keys := w.regions[0][0], w.regions[1][0], []string{"expired", "deleted"}
		for _, key := range keys {
			w.must(near, key, gateway.Op{Kind: gateway.Set, Value: []byte("12A"), TTL: 2 * second})
		}
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.must(far, "deleted", gateway.Op{Kind: gateway.Del, Plain: true})
		for _, key := range keys {
			w.must(near, key, gateway.Op{Kind: gateway.Expire, Plain: true, TTL: hour})
		}
		w.runFor(2 * second)
		missed := w.must(far, "expired", gateway.Op{Kind: gateway.Get})
		if mend(); missed.Results[0].Found {
			w.failf("the hold outlived the only deadline that its region knew")
		}
		w.runFor(second)
		for _, m := range w.machines {
			for _, key := range keys {
				if got := w.must(m, key, gateway.Op{Kind: gateway.Get, Token: missed.Token}).Results[0]; got.Found != (key == "expired") {
					w.failf("at %v, the %s hold is %+v", m, key, got)
				}
			}
		}
	})
}
