package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// The third region rewrites the keys every few milliseconds, before and after, while the first reads them.
func TestPlainReadsOutlastAnotherRegionsLossOfPower(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, func(p *plan) { p.shards, p.syncAlways, p.syncTime = 4, true, 10*ms }, func(w *world) {
		w.runFor(second)
		var keys [][]byte
		for i := range 6 {
			keys = append(keys, fmt.Appendf(nil, "chain:%d", i))
		}
		done := false
		var keep func(region int, t token.Token, next func() gateway.Op)
		keep = func(region int, t token.Token, next func() gateway.Op) {
			op, m := next(), pick(w.dice, w.regions[region]...)
			op.Token = t
			op.Done = func(*gateway.Op) {
				w.after(w.between(ms, 5*ms), func() {
					if op.Err == nil {
						t = op.Token
					} else if region == 0 {
						w.failf("refused at %d: %v", w.now, op.Err)
					}
					keep(region, t, next)
				})
			}
			if !done && m.running() {
				m.submit(&op)
			}
		}
		write := func() gateway.Op {
			if p := w.Perm(len(keys)); w.percent(25) {
				return gateway.Op{Kind: gateway.Atomic, ID: w.idAt(0), Changes: []gateway.Change{{Key: keys[p[0]], Value: keys[0]}, {Key: keys[p[1]], Value: keys[0]}}}
			}
			return gateway.Op{Kind: gateway.Set, ID: w.idAt(0), Keys: [][]byte{pick(w.dice, keys...)}}
		}
		keep(2, token.Token{}, write)
		for range 2 {
			keep(0, token.Token{}, func() gateway.Op { return gateway.Op{Plain: true, Keys: keys} })
		}
		w.runFor(w.between(300*ms, 600*ms))
		for _, m := range w.regions[2] {
			m.cutPower(0)
			w.runFor(w.spread(100, 200*ms))
		}
		w.runFor(w.spread(ms, 2*second))
		for _, m := range w.regions[2] {
			m.start()
			w.runFor(w.spread(100, 500*ms))
		}
		keep(2, token.Token{}, write)
		w.awaitReady()
		w.runFor(second)
		done = true
		w.runFor(second)
	})
}
