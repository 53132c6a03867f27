package host

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// How first calls wait in an overload.Lobby.

// ErrTurnedAway refuses a session's first call.
var ErrTurnedAway = fmt.Errorf("%w %s; nothing was done", gateway.ErrBusy, overload.Reason)

// idleCalls returns how many of those in hand wait for something other than processors.
func (d *Desk) idleCalls() int {
	if d.Runner.Queueing() == 0 {
		return d.lobby.InHand()
	}
	return d.Runner.Held()
}

// enter begins a call, unless it must wait.
func (d *Desk) enter(c *Call) {
	if c.First && d.lobby.Hold(c, d.idleCalls) {
		c.countInLobby(1)
	} else {
		d.begin(c)
	}
}

func (d *Desk) begin(c *Call) {
	d.inFlight++
	d.lobby.Began(c.First)
	d.Runner.Submit(&c.Op)
}

func (d *Desk) callFromLobby() {
	for d.lobby.Due(d.idleCalls) {
		c, waited, inVain := d.lobby.Next()
		c.countInLobby(-1)
		c.LobbyWait, c.Waited = waited, c.Waited+stamp.Span(waited)
		if inVain {
			c.Err, d.finished = ErrTurnedAway, append(d.finished, c)
			continue
		}
		d.begin(c)
	}
}

func (c *Call) countInLobby(change int32) {
	if c.InLobby != nil {
		c.InLobby.Add(change)
	}
}
