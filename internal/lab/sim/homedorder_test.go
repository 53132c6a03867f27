package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// In each of these stories, a write from another region would cross a decision if it were made there.

// The home takes its time from the other region's word, and so starts a trip behind.
func TestAHoldOutlastsAnEarlierDeleteJustAfterItsHomeHasRestarted(t *testing.T) {
	farApart := func(p *plan) { p.wan[0][1], p.wan[1][0] = 60*ms, 60*ms }
	direct(t, Chaos, []int{3, 3}, homed(farApart), func(w *world) {
		home := w.regions[0]
		w.runFor(second)
		for _, m := range home {
			m.stopAsPlanned()
		}
		startAll(home)
		w.awaitReady()
		w.insist(w.regions[1][0], w.seatOp(gateway.Del, nil))
		w.runFor(5 * ms)
		w.expectReply(home[0], w.seatDecision("SET", "held", "NX"), "OK")
		w.expectSeat("held")
	})
}

func TestAMessageAboveASetThatCrossedTooLeavesALaterHold(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		w.across(func(home, far *machine) {
			w.insist(far, w.seatOp(gateway.Set, []byte("set")))
			w.runFor(ms)
			w.insist(far, asStep(blindWrites["a delete"], w.stampAt(far), 0))
			w.runFor(10 * ms)
			w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
		})
		w.expectSeat("held")
	})
}

func TestAMessagesHoldOutlastsADeleteFromAfterItsStamp(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		w.across(func(home, far *machine) {
			message := w.stampAt(home)
			w.runFor(10 * ms)
			w.insist(far, w.seatOp(gateway.Del, nil))
			w.runFor(10 * ms)
			w.expectReply(home, asStep(w.seatDecision("SET", "held", "NX"), message, 0), "OK")
		})
		w.expectSeat("held")
	})
}

func TestADecisionSeesASetFromAnotherRegion(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		w.across(func(home, far *machine) {
			w.insist(far, w.seatOp(gateway.Set, []byte("blind")))
			w.expectReply(home, w.seatDecision("SET", "held", "NX"), "")
		})
		w.expectSeat("blind")
	})
}

func TestADecisionSeesAMessagesDeleteFromAnotherRegion(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		var slow gateway.Op
		counted := w.insist(w.regions[0][0], w.seatDecision("INCR"))
		w.across(func(home, far *machine) {
			slow = sentAfter(w.seatOp(gateway.Set, []byte("slow")), counted)
			w.runFor(10 * ms)
			w.insist(far, asStep(blindWrites["a delete"], w.stampAt(far), 0))
			w.expectReply(home, w.seatDecision("INCR"), "1")
		})
		w.runFor(second)
		w.insist(w.regions[0][0], slow) // it comes before the delete
		w.expectSeat("1")
	})
}

// The first delivery is in another region, which cannot reach the decider.
func TestADecisionSeesAMessageThatItsHomeAcknowledgedAsARepeat(t *testing.T) {
	story := func(twice bool) func(*world) {
		return func(w *world) {
			home, far := w.regions[0], w.regions[1]
			w.runFor(second)
			write := asStep(blindWrites["a set"], w.stampAt(far[0]), 0)
			w.runFor(second)
			w.expectReply(home[0], w.seatDecision("GETDEL"), "") // so that one replica has the turn
			decider := w.deciders()[0]
			other := home[(decider.index+1)%len(home)]
			defer w.cutBetween(far, []*machine{decider})()
			if twice {
				w.insist(far[0], write)
				w.stepUntil("the write", func() bool {
					return w.insist(other, gateway.Op{Keys: [][]byte{seat}, Plain: true}).Results[0].Found
				})
			}
			w.insist(other, write)
			w.expectReply(decider, w.seatDecision("SET", "held", "NX"), "")
		}
	}
	near := func(p *plan) { p.lan, p.syncAlways, p.wan[0][1], p.wan[1][0] = 100, false, 5*ms, 5*ms }
	t.Run("one delivery", func(t *testing.T) { direct(t, Chaos, []int{3, 3}, homed(near), story(false)) })
	t.Run("two deliveries", func(t *testing.T) {
		direct(t, Chaos, []int{3, 3}, homed(near), story(true))
	})
}
