package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

func TestAnExpireOfAnAbsentKeyCancelsNoFillUntilSomethingIsEvicted(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.evict = true }, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.keys[0].fills = true
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.must(far, string(w.keys[0].name), gateway.Op{Kind: gateway.Expire, Plain: true, TTL: hour})
		w.runFor(second)
		fill := w.missAndFill(near, w.get(near, 0, newSession()))
		mend()
		w.runFor(second)
		w.shows(w.get(near, 0, fill.session), fill.write.number)
	})
}

// ttlChanges give a key a TTL in the first region.
var ttlChanges = map[string]func(w *world, key []byte) (found bool){
	"alone": func(w *world, key []byte) bool {
		return w.must(w.machines[0], string(key), gateway.Op{Kind: gateway.Expire, Plain: true, TTL: hour}).Results[0].Found
	},
	"in an atomic write": func(w *world, key []byte) bool {
		read := w.must(w.machines[0], string(key), gateway.Op{Kind: gateway.Get, Plain: true, Outlines: true})
		if change, changes := read.Results[0].Retimed(key, hour, 0); changes {
			w.must(w.machines[0], string(key), gateway.Op{Kind: gateway.Atomic, Plain: true, Token: read.Token, Changes: []gateway.Change{change}})
		}
		return read.Results[0].Found
	},
}

// Every other key is also set behind a cut, just before its change of TTL.
func TestAChangeOfTTLThatFindsNothingDeletesWhatWasEvictedAndNoRacingSet(t *testing.T) {
	for name, change := range ttlChanges {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.Grace = 2 * second }, func(w *world) {
				w.overfillFirstRegion()
				w.runFor(4 * second) // for the evictions' tombstones to go
				mend, missed := w.isolateRegion(1), 0
				var stays [largeValues / 20]bool
				for i := range stays {
					key, raced := numberedKey(20 * i)[0], i%2 == 0
					if raced {
						w.must(w.regions[1][0], string(key), gateway.Op{Kind: gateway.Set, Plain: true})
					}
					if stays[i] = change(w, key) || raced; !stays[i] {
						missed++
					}
				}
				if mend(); missed == 0 {
					w.failf("no change met an evicted key")
				}
				w.runFor(2 * second)
				for _, m := range w.regions[1] {
					for i, want := range stays {
						if found := w.must(m, string(numberedKey(20 * i)[0]), gateway.Op{Kind: gateway.Get}).Results[0].Found; found != want {
							w.failf("%v has value %d: %v", m, 20*i, found)
						}
					}
				}
			})
		})
	}
}

func TestAnExpireOfAnAbsentKeyCancelsNoFillWhereValuesWereEvicted(t *testing.T) {
	for name, change := range ttlChanges {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.Grace = 2 * second }, func(w *world) {
				w.overfillFirstRegion()
				w.runFor(4 * second)
				far, key := w.regions[1][0], "loaded"
				miss := w.must(far, key, gateway.Op{Kind: gateway.Get, Load: new(wire.LoadOptions)})
				w.runFor(600 * ms) // so that the change has a later purge line than the miss
				mend := w.isolateRegion(1)
				w.must(far, key, gateway.Op{Kind: gateway.Fill, Token: miss.Token, Ticket: miss.Results[0].Ticket})
				if change(w, []byte(key)) {
					w.failf("the change found the fill")
				}
				mend()
				w.runFor(2 * second)
				if !w.must(far, key, gateway.Op{Kind: gateway.Get}).Results[0].Found {
					w.failf("the fill was cancelled")
				}
			})
		})
	}
}

func TestAFillFromAnotherRegionDoesNotUndoAChangeOfTTL(t *testing.T) {
	for name, change := range ttlChanges {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, func(*plan) {}, func(w *world) {
				const key = "loaded"
				w.runFor(second)
				mend := w.isolateRegion(1)
				for _, region := range w.regions {
					w.loadRow(region[0], key, "480")
					w.runFor(100 * ms)
				}
				if !change(w, []byte(key)) {
					w.failf("the change found no fill")
				}
				mend()
				w.runFor(2 * second)
				for _, m := range w.machines {
					if got := w.must(m, key, gateway.Op{Kind: gateway.Get}).Results[0]; !got.Found || got.Expires == 0 {
						w.failf("%v has %q until %d", m, got.Value, got.Expires)
					}
				}
			})
		})
	}
}
