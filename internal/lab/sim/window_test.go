package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// Stories of fills, on keys that the oracle knows nothing of.

// do makes a call that the oracle does not judge, and returns it once it is answered.
func (w *world) do(m *machine, key string, op gateway.Op) *gateway.Op {
	answered := false
	op.Done = func(*gateway.Op) { answered = true }
	if key != "" {
		op.Keys = [][]byte{[]byte(key)}
	}
	if m.submit(&op); !w.runUntil(w.now+second, func() bool { return answered }) {
		w.failf("never answered: a call for %s", key)
	}
	return &op
}

func slowHeartbeat(p *plan) { p.tuning.Heartbeat = 20 * ms }

func TestARowAfterOneWithNoRevisionComesFromThePrimary(t *testing.T) {
	direct(t, Chaos, []int{6}, twoShards, func(w *world) {
		for key, deleted := range map[string]gateway.Op{"plain": {Kind: gateway.Del}, "revised": {Kind: gateway.Del, Revision: 2}} {
			past := w.do(w.machines[0], key, deleted).Token
			for _, m := range w.machines {
				miss := w.do(m, key, gateway.Op{Kind: gateway.Get, Token: past, ReadsThrough: true, Load: new(wire.LoadOptions)})
				if miss.NeedsPrimary() != (deleted.Revision == 0) {
					w.failf("after a %s delete, %v asks for the primary: %v", key, m, miss.NeedsPrimary())
				}
			}
		}
	})
}
