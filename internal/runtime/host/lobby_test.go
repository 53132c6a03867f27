package host_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
)

func TestOnABusyNodeOnlyFirstCallsWaitInTheLobbyAndAllEnd(t *testing.T) {
	h := serveInRounds(t, false, strained).Hosts[0]
	do(t, h, gateway.Set, "fare", "455")
	// A stalled machine may end the rounds just as a burst comes.
	hosttest.Eventually(t, "first calls wait in the lobby", func() (waited bool) {
		var inLobby atomic.Int32
		nobody, calls := caller(func() {}), make([]*host.Call, 400)
		for i := range calls {
			op := gateway.Op{Kind: gateway.Set, Keys: [][]byte{fmt.Append(nil, "seat", i)}}
			calls[i] = &host.Call{Op: op, Caller: &nobody, First: i%2 == 0, InLobby: &inLobby}
		}
		h.NoteWaits(strained)
		h.Submit(calls, false)
		for i, c := range calls {
			hosttest.Eventually(t, "the call ends", c.Ready)
			if !c.First && (c.LobbyWait > 0 || errors.Is(c.Err, host.ErrTurnedAway)) {
				t.Errorf("call %d, of a session under way, waited %v: %v", i, c.LobbyWait, c.Err)
			}
			waited = waited || c.LobbyWait > 0 && c.Err == nil
		}
		if left := inLobby.Load(); left != 0 {
			t.Errorf("%d calls are still counted", left)
		}
		return waited
	})
}
