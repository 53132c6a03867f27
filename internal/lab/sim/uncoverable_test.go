package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestFewCallsWaitForAPastThatIsNotOnItsWay(t *testing.T) {
	for name, alter := range map[string]func(*token.Token){
		"a region that does not exist": func(t *token.Token) { t.Cut[5] = t.Now },
		"another region's future":      func(t *token.Token) { t.Now += 200 * ms; t.Cut[1] = t.Now },
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
				w.runFor(second)
				const calls = 4000
				m, keys, refused := w.machines[0], [][]byte{[]byte("fare")}, 0
				forged := w.await(m, &gateway.Op{Kind: gateway.Set, Keys: keys}).Token
				alter(&forged)
				for range calls {
					m.submit(&gateway.Op{Keys: keys, Token: forged, Done: func(op *gateway.Op) {
						if op.Refused() {
							refused++
						}
					}})
				}
				if refused < calls*3/4 {
					w.failf("%d of %d reads wait", calls-refused, calls)
				}
				w.runFor(second)
			})
		})
	}
}
