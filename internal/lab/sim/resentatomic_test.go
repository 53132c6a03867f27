package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The first copy goes to a region that the original has yet to reach, unless the story pauses.
func TestAFinishedAtomicWriteThatIsSentAgainAnywhereLeavesALaterFill(t *testing.T) {
	changes := []gateway.Change{{Key: fareKey, Delete: true}, {Key: holdKey, Value: []byte("12A")}}
	for name, between := range map[string]*gateway.Op{
		"nothing": nil, "a delete": {Kind: gateway.Del, Keys: [][]byte{fareKey}}, "an atomic delete": {Kind: gateway.Atomic, Changes: changes},
	} {
		for _, pause := range []stamp.Time{0, 5 * ms, second} {
			t.Run(fmt.Sprint(name, " between, with pauses of ", pause), func(t *testing.T) {
				direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
					near := w.regions[0][0]
					w.runFor(second)
					write := gateway.Op{Kind: gateway.Atomic, Changes: changes, ID: stamp.Version{Time: near.clock(), Rand: 1}}
					last := w.must(near, "", write)
					if w.runFor(pause); between != nil {
						op := *between
						op.Token = last.Token
						last = w.must(near, "fare", op)
						w.runFor(pause)
					}
					last = w.must(near, "fare", gateway.Op{Kind: gateway.Get, Load: new(wire.LoadOptions), Token: last.Token})
					last = w.must(near, "fare", gateway.Op{Kind: gateway.Fill, Value: []byte("455"), Ticket: last.Results[0].Ticket, Token: last.Token})
					for i := range 6 {
						w.must(w.regions[(i+1)%2][i%3], "", write)
						w.runFor(second)
						for _, m := range w.machines {
							if !w.must(m, "fare", gateway.Op{Kind: gateway.Get, Token: last.Token}).Results[0].Found {
								w.failf("the fill is gone after %d more copies", i+1)
							}
						}
					}
				})
			})
		}
	}
}
