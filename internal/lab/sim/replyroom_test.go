package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// Those that are not Held count against the calls that a host admits.
func TestDecisionsThatWaitForRoomKeepNoOtherCallOut(t *testing.T) {
	const calls = 20
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SET", longValue(0)), "OK")
		room, refused := gateway.ClientBehind, 0
		for range calls {
			op := w.seatDecision("GET")
			op.MaxValue, op.MakeRoom = 1000, func(int) gateway.Room { return room }
			op.Done = func(op *gateway.Op) {
				if refused++; !errors.Is(op.Err, gateway.ErrBusy) {
					w.failf("a call got %v", op.Err)
				}
			}
			m.enter()
			m.node.Submit(&op)
			m.leave()
		}
		w.runFor(5 * second)
		for _, room = range []gateway.Room{gateway.ClientBehind, gateway.NoRoom} {
			if w.runFor(100 * ms); m.node.Held() != calls || refused != 0 {
				w.failf("with room %d, %d calls are held, and %d have ended", room, m.node.Held(), refused)
			}
		}
		room = gateway.ClientGone
		if w.runFor(100 * ms); m.node.Held() != 0 || refused != calls {
			w.failf("once the client has gone, %d calls are held, and %d have ended", m.node.Held(), refused)
		}
	})
}
