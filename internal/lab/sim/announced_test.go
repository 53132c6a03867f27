package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// readAcrossARestart has a far home make a write, stops its caller's whole region, and reads there from the
// moment that it starts again. The replicas serve a little before they have a floor.
func (w *world) readAcrossARestart(write gateway.Op, stop func(region []*machine)) {
	far := w.regions[1]
	w.insist(far[0], w.seatOp(gateway.Set, []byte("4")))
	w.runFor(second)
	if write.Kind == gateway.Set {
		write = w.seatOp(gateway.Set, write.Value)
	}
	w.insist(far[0], write)
	stop(far)
	startAll(far)
	served := 0
	for deadline := w.now + recoverWithin; served < 100; w.runFor(ms / 2) {
		if w.now > deadline {
			w.failf("stuck: only %d reads were served", served)
		}
		m := pick(w.dice, far...)
		m.submit(&gateway.Op{Keys: [][]byte{seat}, Plain: true, Done: func(read *gateway.Op) {
			if read.Err != nil {
				return
			}
			if served++; string(read.Results[0].Value) != "5" {
				w.failf("stale: %v has %q", m, read.Results[0].Value)
			}
		}})
	}
}

func TestAnnouncementsOutlastARestart(t *testing.T) {
	for what, write := range map[string]gateway.Op{"a write": {Kind: gateway.Set, Value: []byte("5")}, "a decision": plainDecision("INCR")} {
		t.Run(what, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) { w.readAcrossARestart(write, stopAll) })
		})
		t.Run(what+", and a checkpoint", func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
				w.readAcrossARestart(write, func(region []*machine) {
					for _, m := range region {
						m.checkpointBy(1<<20, 1)
					}
					for _, m := range region {
						w.stepUntil("a checkpoint", func() bool { return !m.disk.checkpointing })
					}
					stopAll(region)
				})
			})
		})
	}
}

func TestAnnouncementsAreLostWithThePower(t *testing.T) {
	always := homed(func(p *plan) { p.syncAlways = true })
	expectFailure(t, "A plain read misses a write", "stale", Chaos, []int{3, 3}, always, func(w *world) {
		w.readAcrossARestart(plainDecision("INCR"), func(region []*machine) {
			for _, m := range region {
				m.cutPower(0)
			}
		})
	})
}
