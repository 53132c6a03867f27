package host

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// How first calls wait in an overload.Lobby. All of it needs the Host's lock.

// ErrTurnedAway refuses a session's first call.
var ErrTurnedAway = fmt.Errorf("%w %s; nothing was done", gateway.ErrBusy, overload.Reason)

// idleCalls returns how many of those in hand wait for something other than processors.
func (h *Host) idleCalls() int {
	if h.node.Queueing() == 0 {
		return h.lobby.InHand()
	}
	return h.node.Held()
}

// enter begins a call, unless it must wait.
func (h *Host) enter(c *Call) {
	if c.First && h.lobby.Hold(c, h.idleCalls) {
		c.countInLobby(1)
	} else {
		h.begin(c)
	}
}

func (h *Host) begin(c *Call) {
	h.inFlight++
	h.lobby.Began(c.First)
	h.node.Submit(&c.Op)
}

func (h *Host) callFromLobby() {
	for h.lobby.Due(h.idleCalls) {
		c, waited, inVain := h.lobby.Next()
		c.countInLobby(-1)
		c.LobbyWait, c.Waited = waited, c.Waited+stamp.Span(waited)
		if inVain {
			c.Err, h.finished = ErrTurnedAway, append(h.finished, c)
			continue
		}
		h.begin(c)
	}
}

func (c *Call) countInLobby(change int32) {
	if c.InLobby != nil {
		c.InLobby.Add(change)
	}
}
