package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func TestAHoldIsExtendedBesideAMessageThatIsNotYetApplied(t *testing.T) {
	for name, region := range map[string]int{"at home": 0, "afar": 1} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
				home, far, at := w.regions[0][0], w.regions[1], w.regions[region][1]
				message := w.stampAt(home)
				held := w.insist(home, sentAfter(w.seatDecision("SET", "held", "NX"), message))
				write, acknowledged := asStep(blindWrites["an atomic write"], message, 0), false
				write.Done = func(op *gateway.Op) {
					acknowledged = op.Err == nil
					w.cutPipes(second, pipesBetween(far[:1], w.machines)...)
				}
				far[0].submit(&write)
				w.stepUntil("the write", func() bool { return acknowledged })
				w.runFor(w.wan[1][0] + 40*ms)
				extension := gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, TTL: hour}
				if got := w.insist(at, sentAfter(extension, held)).Results[0].Value; string(got) != "held" {
					w.failf("the holder extended %q", got)
				}
				w.runFor(2 * second)
				w.expectSeat("held")
				if w.insist(home, gateway.Op{Plain: true, Keys: [][]byte{seat}}).Results[0].Expires == 0 {
					w.failf("the hold has no TTL")
				}
			})
		})
	}
}
