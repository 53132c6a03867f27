package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stories of a change of TTL that has crossed a decision, and that the home cannot apply at once.

// crossRetiming has the far region give the seat a deadline, which it returns, as the home adds to it.
func (w *world) crossRetiming(home, far *machine) stamp.Time {
	deadline := w.now + w.offset + hour
	w.insist(far, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, Deadline: deadline})
	w.expectReply(home, w.seatDecision("INCR"), "6")
	return deadline
}

func TestAChangeOfTTLThatCrossedADecisionOutlastsADisturbedHome(t *testing.T) {
	for name, disturb := range waysToDisturbTheHome() {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
				var deadline stamp.Time
				home := w.regions[0]
				w.insist(home[0], w.seatOp(gateway.Set, []byte("5")))
				w.across(func(home, far *machine) { deadline = w.crossRetiming(home, far) })
				crossed := w.now + w.offset
				w.stepUntil("the change", func() bool {
					return !slices.ContainsFunc(home, func(m *machine) bool { return m.node.Status().Replicas[0].Watermark[1] <= crossed })
				})
				disturb(w)
				w.awaitReady()
				w.expectSeatUntil("6", deadline)
			})
		})
	}
}

// The result settles in the far region, whose backlog may then leave out what that has replaced.
func TestAChangeOfTTLThatCrossedADecisionOutlastsALongCut(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		home, far := w.regions[0], w.regions[1]
		w.insist(home[0], w.seatOp(gateway.Set, []byte("5")))
		w.runFor(second)
		w.cutPipes(5*second, pipesBetween(far, home)...)
		deadline := w.crossRetiming(home[0], far[0])
		w.runFor(6 * second)
		w.expectSeatUntil("6", deadline)
	})
}
