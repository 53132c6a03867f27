package usual

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// Lane gathers the asks for one node, which may be the Entry's own.
type Lane struct {
	To topology.NodeID
	// listed says that the lane is in its Entry's loaded.
	listed bool
	// The frames from answered up to sent are under way.
	sent, answered uint8
	// sentAt is when the last of them left.
	sentAt stamp.Time
	// frame is empty, or has the header and then, from itemsAt, the items that have yet to leave. The
	// first of those is of call first.
	frame   []byte
	itemsAt int
	header  header
	first   uint64
	// crowds are those that the frame will have too, and asked has a tag for some of its keys.
	crowds []*Crowd
	asked  [16]uint16
	// Peer is the gateway's.
	Peer any
	// firsts has that call for each frame that is under way.
	firsts [window]uint32
}

// Prefetch says that the lane is about to get an item.
func (l *Lane) Prefetch() {
	const askBytes = 96
	prefetch.Slice(l.frame[len(l.frame):min(len(l.frame)+askBytes, cap(l.frame))])
}

func (l *Lane) mayLeave() bool { return len(l.frame) > 0 && l.sent-l.answered < window }

// open readies the lane's frame for an item of a call.
func (e *Entry) open(l *Lane, c *Call) {
	now := e.termsOf(c)
	if len(l.frame) >= fullBytes || len(l.frame) > 0 && l.header.terms != now {
		e.send(l)
	}
	if l.sent-l.answered == window && e.summary.Env.Mono-l.sentAt > nodeview.ReadWait { // a replica drops what it has kept so long
		e.pass(l, c.number)
	}
	if len(l.frame) == 0 {
		l.header, l.first = header{e.summary.Env.Now, now}, c.number
		clear(l.asked[:])
		l.frame = l.header.append(l.frame)
		l.itemsAt = len(l.frame)
		e.list(l)
	}
}

func (e *Entry) termsOf(c *Call) terms {
	return terms{uint32(c.number >> (lowBits - keyBits)), e.summary.Env.Restart, e.summary.Env.Era}
}

func (e *Entry) list(l *Lane) {
	if !l.listed && l.mayLeave() {
		l.listed, e.loaded = true, append(e.loaded, l)
	}
}

// send sends the lane's frame. One that could not wait takes the place of the oldest in the window.
func (e *Entry) send(l *Lane) {
	if e.summary.Env.Now-l.header.base > e.summary.Env.Tuning.Heartbeat {
		e.dropEnded(l)
	}
	for _, crowd := range l.crowds {
		crowd.ask()
	}
	if l.crowds = l.crowds[:0]; len(l.frame) > l.itemsAt {
		if l.sent-l.answered == window {
			l.answered++
		}
		l.firsts[l.sent%window] = uint32(l.first)
		l.sent, l.sentAt = l.sent+1, e.summary.Env.Mono
		e.gateway.SendAsks(l, l.frame)
	}
	l.frame = l.frame[:0]
}

// dropEnded takes out of a frame that has been held back the asks that nobody waits for any more.
func (e *Entry) dropEnded(l *Lane) {
	kept := l.frame[:l.itemsAt]
	for items := l.frame[l.itemsAt:]; len(items) > 0; {
		var a rawAsk
		a, items, _ = cutAsk(items) // they are this node's own
		if number, _ := CallOf(l.header.requestID(a.id())); e.call(number) != nil || e.gateway.Awaits(number) {
			kept = append(kept, a...)
		}
	}
	l.frame = kept
}

// pass says that the lane's node has come as far as a call. It takes its frames in order, so none
// that began by then is under way.
func (e *Entry) pass(l *Lane, number uint64) {
	for l.answered != l.sent && int32(uint32(number)-l.firsts[l.answered%window]) >= 0 {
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
	for number := e.oldest; number < e.next; number++ {
		switch c := e.call(number); {
		case c == nil:
		case c.crowd != nil && c.Places[0].Lane == l:
			e.disband(c.crowd)
		case c.hasOpen(func(c *Call, key int) bool { return c.Rides&(1<<key) == 0 && c.Places[key].Lane == l }):
			e.spellOut(c)
		}
	}
	l.frame, l.answered = l.frame[:0], l.sent
}
