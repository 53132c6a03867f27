package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// loadInTurn asks for the fare's lease. If it gets that, it fills the key after a while, with bytes of its own.
func (w *world) loadInTurn(m *machine, takes stamp.Time, loads *int) {
	loader := w.Uint64() | 1
	ask := func(load *wire.LoadOptions, done func(*gateway.Op)) {
		m.submit(&gateway.Op{Kind: gateway.Get, Keys: [][]byte{[]byte("fare")}, ReadsThrough: true, Load: load, Done: done})
	}
	ask(&wire.LoadOptions{Loader: loader}, func(miss *gateway.Op) {
		if miss.Err != nil || miss.Results[0].Ticket.Miss == nil {
			return
		}
		*loads++
		for at := 150 * ms; at < takes; at += 150 * ms {
			w.after(at, func() { ask(&wire.LoadOptions{Loader: loader, Renew: true}, func(*gateway.Op) {}) })
		}
		fill := &gateway.Op{Kind: gateway.Fill, Keys: miss.Keys, Value: fmt.Append(nil, loader), Token: miss.Token, Ticket: miss.Results[0].Ticket, Done: func(*gateway.Op) {}}
		w.after(takes, func() { m.submit(fill) })
	})
}

func TestRacingFillsEndWithARowCached(t *testing.T) {
	// Each has the time of a load in each region.
	for _, takes := range [][3]stamp.Time{
		{5 * ms, 5 * ms, 5 * ms}, {500 * ms, 500 * ms, 500 * ms}, {2 * second, 2 * second, 2 * second},
		{8 * second, 8 * second, 8 * second}, {12 * second, 7 * second, 9 * second}, {6 * second, 9 * second, 20 * second},
	} {
		t.Run(fmt.Sprint(takes[0].Duration(), takes[1].Duration(), takes[2].Duration()), func(t *testing.T) {
			direct(t, Chaos, []int{3, 3, 3}, slowHeartbeat, func(w *world) {
				w.runFor(second)
				loads := 0
				for began, end := w.now, w.now+5*(slices.Max(takes[:])+second); w.now < end; w.runFor(w.spread(ms, 20*ms)) {
					// Each region begins while the loads of those before it are under way.
					if r := w.IntN(3); w.now >= began+stamp.Time(r)*takes[0]*2/5 {
						w.loadInTurn(w.regions[r][0], takes[r], &loads)
					}
				}
				t.Log(loads, "loads")
				for _, region := range w.regions {
					if !w.must(region[0], "fare", gateway.Op{Kind: gateway.Get}).Results[0].Found || loads > 8 {
						w.failf("after %d loads, the fills have not ended with a row at %v", loads, region[0])
					}
				}
			})
		})
	}
}
