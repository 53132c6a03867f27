package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// The keys are deleted behind a long cut. Their loads end one by one, before, while and after
// the replicas purge those tombstones.
func TestLoadsThatSpanAHealingHideNoLaterFill(t *testing.T) {
	const grace = 5 * second
	direct(t, Chaos, []int{3, 3}, func(p *plan) { slowHeartbeat(p); p.tuning.Grace = grace }, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.runFor(3 * second) // until there is a purge line
		mend := w.isolateRegion(1)
		misses := make([]*gateway.Op, 100)
		for i := range misses {
			w.must(far, fmt.Sprint(i), gateway.Op{Kind: gateway.Del, Plain: true})
		}
		w.runFor(grace + 2*second)
		for i := range misses {
			misses[i] = w.must(near, fmt.Sprint(i), gateway.Op{Kind: gateway.Get, Load: new(wire.LoadOptions)})
		}
		mend()
		for i, miss := range misses {
			w.runFor(25 * ms)
			w.must(near, fmt.Sprint(i), gateway.Op{Kind: gateway.Fill, Value: []byte("455"), Token: miss.Token, Ticket: miss.Results[0].Ticket})
		}
		w.runFor(second / 2)
		for i := range misses {
			w.loadRow(near, fmt.Sprint(i), "480")
		}
		for _, when := range []string{"before", "after"} {
			w.runFor(second)
			w.awaitReady()
			for _, m := range w.machines {
				for i := range misses {
					if got := w.must(m, fmt.Sprint(i), gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Value; string(got) != "480" {
						w.failf("%s a restart, %v has %q for key %d", when, m, got, i)
					}
				}
			}
			w.crashFor(far, 100*ms)
		}
	})
}

func TestALostFillStillEndsTheValueThatItsMissPassedOver(t *testing.T) {
	const grace = 2 * second
	direct(t, Chaos, []int{3, 3}, func(p *plan) { slowHeartbeat(p); p.tuning.Grace = grace }, func(w *world) {
		near := w.regions[0][0]
		w.must(near, "fare", gateway.Op{Kind: gateway.Set, Plain: true, Value: []byte("v1:455")})
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.runFor(2 * grace)
		miss := w.must(near, "fare", gateway.Op{Kind: gateway.Get, Load: &wire.LoadOptions{Prefix: []byte("v2:")}})
		mend()
		w.runFor(grace * 3 / 4)
		fill := w.must(near, "fare", gateway.Op{Kind: gateway.Fill, Value: []byte("v2:480"), Token: miss.Token, Ticket: miss.Results[0].Ticket})
		if got := w.must(near, "fare", gateway.Op{Kind: gateway.Get, Token: fill.Token}).Results[0]; got.Found {
			w.failf("the fill's session reads %q", got.Value)
		}
	})
}
