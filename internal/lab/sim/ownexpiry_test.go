package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The first copy's answer is held up, and the home moves. So a second copy is sent back, and the key is read again.
func TestHomesLetAPlainChangeOfTTLFindTheValueThatItEnded(t *testing.T) {
	near := func(p *plan) { p.lan, p.syncAlways, p.wan[0][1], p.wan[1][0] = 100, false, 2*ms, 2*ms }
	direct(t, Chaos, []int{3, 3}, near, func(w *world) {
		home, far := w.regions[0], w.regions[1][0]
		answered := 0
		for after := stamp.Time(0); after < 30*ms; after += 2 * ms {
			for _, silent := range home {
				w.changeHomes(seatAt(0))
				w.runFor(second)
				w.insist(home[0], w.seatOp(gateway.Set, []byte("held")))
				w.runFor(200 * ms)
				w.after(after, func() {
					w.cutPipes(300*ms, pipesBetween([]*machine{silent}, []*machine{far})...)
					w.changeHomes(seatAt(1))
				})
				op := w.attempt(far, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, Deadline: far.clock() - ms})
				if op.Err == nil {
					if answered++; string(op.Results[0].Value) != "held" {
						w.failf("a change of TTL found %q, and nothing else has ended the value", op.Results[0].Value)
					}
				}
				w.runFor(second)
			}
		}
		if answered == 0 {
			w.failf("no change was answered")
		}
	})
}
