package host

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Desk holds a server's calls, from when they are submitted until they may be answered. A Host has
// one, and so has a door. Its owner's lock guards it.
type Desk struct {
	Runner Runner

	lobby    overload.Lobby[*Call]
	inFlight int
	// finished are the calls that wait for a flush. SpanDone counts them, for a Host's admission.
	finished []*Call
	spanDone int
}

// Runner runs Ops; see gateway.Gateway.
type Runner interface {
	Submit(*gateway.Op)
	Queueing() stamp.Time
	Held() int
}

// Take starts calls in order, but for those that must wait in the lobby.
func (d *Desk) Take(mono stamp.Time, calls []*Call) {
	d.lobby.Advance(mono.Duration())
	for _, c := range calls {
		c.desk = d
		if c.Done == nil {
			c.Done = c.finish
		}
		d.enter(c)
	}
}

// CallWaiting starts or turns away those in the lobby that are due.
func (d *Desk) CallWaiting(mono stamp.Time) {
	d.lobby.Advance(mono.Duration())
	d.callFromLobby()
}

// TakeFinished returns the calls that have ended, in exchange for an empty list.
func (d *Desk) TakeFinished(spare []*Call) (finished []*Call) {
	finished, d.finished = d.finished, spare
	return finished
}

// Answer, without the lock, makes such calls Ready and tells their callers.
func Answer(calls []*Call) {
	out := outputs.Get().(*output)
	out.calls = append(out.calls, calls...)
	out.answer()
}
