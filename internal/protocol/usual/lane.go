package usual

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// Lane gathers the asks for one node, which may be the Entry's own.
type Lane struct {
	To topology.NodeID
	// listed says that the lane is in its Entry's loaded.
	listed bool
	// The frames from answered up to sent are under way.
	sent, answered uint8
	// frame is empty, or has the header and the items that have yet to leave. The first of those is of call first.
	frame  []byte
	header header
	first  uint64
	// Peer is the gateway's.
	Peer any
	// firsts has that call for each frame that is under way.
	firsts [window]uint64
}

func (l *Lane) mayLeave() bool { return len(l.frame) > 0 && l.sent-l.answered < window }

// open readies the lane's frame for an item of a call.
func (e *Entry) open(l *Lane, c *Call) {
	env := e.summary.Env
	now := terms{uint32(c.number >> (lowBits - keyBits)), env.Restart, env.Era}
	if len(l.frame) >= fullBytes || len(l.frame) > 0 && l.header.terms != now {
		e.send(l)
	}
	if len(l.frame) == 0 {
		l.header, l.first = header{env.Now, now}, c.number
		l.frame = l.header.append(l.frame)
		e.list(l)
	}
}

func (e *Entry) list(l *Lane) {
	if !l.listed && l.mayLeave() {
		l.listed, e.loaded = true, append(e.loaded, l)
	}
}

// send sends the lane's frame. One that could not wait takes the place of the oldest in the window.
func (e *Entry) send(l *Lane) {
	if l.sent-l.answered == window {
		l.answered++
	}
	l.firsts[l.sent%window] = l.first
	l.sent++
	e.gateway.SendAsks(l, l.frame)
	l.frame = l.frame[:0]
}

// pass says that the lane's node has come as far as a call, or that this no longer waits for it.
// A node takes its frames in order, so none that began by then is under way.
func (e *Entry) pass(l *Lane, number uint64) {
	for l.answered != l.sent && l.firsts[l.answered%window] <= number {
		l.answered++
	}
	e.list(l)
}

// Loaded reports whether Flush has anything to send.
func (e *Entry) Loaded() bool { return len(e.loaded) > 0 }

// Flush sends the frames that may leave.
func (e *Entry) Flush() {
	for _, l := range e.loaded {
		if l.listed = false; l.mayLeave() {
			e.send(l)
		}
	}
	e.loaded = e.loaded[:0]
}

// Break spells out the calls that wait for a lane whose link has broken, and forgets its frames.
func (e *Entry) Break(l *Lane) {
	e.Sweep(0, func(c *Call, key int) bool { return c.Places[key].Lane == l })
	l.frame, l.answered = l.frame[:0], l.sent
}
