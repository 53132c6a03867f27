package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestALateCopyOfAFillUndoesNoChangeOfTTL(t *testing.T) {
	for name, ttl := range map[string]stamp.Time{"made to persist": 0, "ended": 10 * ms} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, func(p *plan) { p.tuning.Grace = 4 * second }, func(w *world) {
				first, late := w.machines[0], w.machines[1]
				w.runFor(second)
				miss := w.do(first, "fare", gateway.Op{Kind: gateway.Get, Load: new(wire.LoadOptions)})
				fill := gateway.Op{Kind: gateway.Fill, Value: []byte("455"), TTL: 60 * second, Ticket: miss.Results[0].Ticket}
				w.do(first, "fare", fill)
				if change := w.do(first, "fare", gateway.Op{Kind: gateway.Expire, Plain: true, TTL: ttl}); change.Err != nil || !change.Results[0].Found {
					w.failf("the expiry gave %v", change.Err)
				}
				for range 10 {
					w.runFor(100 * ms)
					w.do(late, "fare", fill)
					if got := w.do(first, "fare", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0]; got.Found != (ttl == 0) || got.Expires != 0 {
						w.failf("after another copy, the fare is %q until %d", got.Value, got.Expires)
					}
				}
			})
		})
	}
}

func TestACopyOfAnAtomicWriteErasesNoLaterFill(t *testing.T) {
	for name, between := range map[string]stamp.Time{"at once": 20 * ms, "once it has settled": second} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				m := w.machines[0]
				w.runFor(second)
				changes := []gateway.Change{{Key: []byte("fare"), Delete: true}, {Key: []byte("hold"), Delete: true}}
				write := gateway.Op{Kind: gateway.Atomic, Changes: changes, ID: stamp.Version{Time: m.clock(), Rand: 1}}
				w.must(m, "", write)
				w.runFor(between)
				miss := w.must(m, "fare", gateway.Op{Kind: gateway.Get, Plain: true})
				miss = w.must(m, "fare", gateway.Op{Kind: gateway.Get, Load: new(wire.LoadOptions), Token: miss.Token})
				w.must(m, "fare", gateway.Op{Kind: gateway.Fill, Value: []byte("455"), Ticket: miss.Results[0].Ticket, Token: miss.Token})
				for i := 1; i <= 6; i++ {
					w.must(w.machines[i%3], "", write)
					w.runFor(second)
					if !w.must(m, "fare", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Found {
						w.failf("the fill is gone after %d more copies", i)
					}
				}
			})
		})
	}
}

// A cut keeps the first copy from the second one's replica, as a pause of that does.
func TestASecondCopyOfABulkFillUndoesNoExpiry(t *testing.T) {
	for name, ttl := range map[string]stamp.Time{"with a TTL": 60 * second, "with none": 0} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
				near, far := w.regions[0][0], w.regions[1][0]
				w.runFor(second)
				fills := map[string]gateway.Op{}
				keys, mend := []string{"kept", "ended", "ended atomically"}, w.isolateRegion(1)
				for _, key := range keys {
					fills[key] = gateway.Op{Kind: gateway.Fill, Value: []byte("399"), TTL: ttl, Ticket: w.askIfUnused(near, key).Results[0].Ticket}
					w.must(near, key, fills[key])
				}
				w.must(near, keys[1], gateway.Op{Kind: gateway.Expire, Plain: true, TTL: 10 * ms})
				found := w.must(near, keys[2], gateway.Op{Kind: gateway.Get, Plain: true, Outlines: true})
				change, _ := found.Results[0].Retimed(found.Keys[0], 10*ms, 0)
				w.must(near, "", gateway.Op{Kind: gateway.Atomic, Plain: true, Token: found.Token, Changes: []gateway.Change{change}})
				w.runFor(50 * ms)
				for _, key := range keys {
					w.must(far, key, fills[key])
				}
				mend()
				w.runFor(2 * second)
				for _, m := range w.machines {
					for _, key := range keys {
						if got := w.must(m, key, gateway.Op{Kind: gateway.Get, Plain: true}).Results[0]; got.Found != (key == "kept") {
							w.failf("the key that was %s is %q", key, got.Value)
						}
					}
				}
			})
		})
	}
}
