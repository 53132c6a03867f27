package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// idMix has the shares of writes, in percent, that follow a fallback to the database, whose
// IDs lead the clock by nearly as much as they may, and whose IDs are a message's.
type idMix struct {
	fallbacks, leading, messages int
	// sent counts the messages so far.
	sent uint64
}

// message is one that a session has sent to a queue.
type message struct {
	node.Message
	// past is its sender's, and clock is at least every clock and ID when it was sent.
	past    oracle.Set
	clock   stamp.Time
	handled bool
}

func newIDMix(d dice) idMix {
	return idMix{fallbacks: pick(d, 0, 0, 10), leading: pick(d, 0, 0, 15), messages: pick(d, 0, 0, 30)}
}

// sometimes is percent that leaves the dice alone for a share of zero.
func (w *world) sometimes(share int) bool { return share != 0 && w.percent(share) }

// chooseID gives most writes an ID, and may first mark the session as a fallback does.
func (c *client) chooseID(op *node.Op) {
	w := c.w
	if op.Plain || !w.percent(90) {
		return
	}
	op.ID = stamp.Version{Time: w.now + w.offset, Rand: w.Uint64()}
	if w.percent(w.oddIDs) {
		op.ID.Time += pick(w.dice, -w.spread(ms, 300*ms), w.spread(ms, 300*ms))
	} else if !w.gentle() && w.sometimes(w.ids.leading) {
		op.ID.Time += w.between(50*ms, 240*ms)
	}
	if w.sometimes(w.ids.fallbacks) {
		w.fallBack(&c.session)
	}
	if op.Kind != node.Fill && w.sometimes(w.ids.messages) {
		c.handle(op)
	}
}

// handle gives a write the ID of the last message in the session's past, and sends another.
func (c *client) handle(op *node.Op) {
	w := c.w
	c.handling, c.sent = c.sent, w.newMessage(&c.session)
	if c.handling == nil || c.handling.handled || w.percent(30) {
		c.handling = w.newMessage(new(newSession()))
	}
	// Other sessions may have it in their pasts too, but the oracle knows each write by one.
	c.handling.handled = true
	w.count("writes with a message's ID")
	op.SetMessage(c.handling.Message)
}

// newMessage returns a message that a session sends now.
func (w *world) newMessage(s *session) *message {
	t, err := token.Parse([]byte(s.token))
	if err != nil {
		w.failf("bad token: %v", err)
	}
	now := w.now + w.offset
	w.highest, w.ids.sent = max(w.highest, now), w.ids.sent+1
	sent := node.Message{Sent: now, Stamped: now, SenderNow: t.Now, Count: w.ids.sent % 100, Step: w.IntN(node.MaxStep + 1)}
	return &message{Message: sent, past: s.past.Writes, clock: w.moment().Clock}
}

// rightlySuperseded reports whether a message's write got STALE, and a later write of one of its keys
// has been logged: for an atomic one, by its commit record. After a loss, a fill may stand for one.
func (w *world) rightlySuperseded(c *call) bool {
	if !errors.Is(c.op.Err, node.ErrStale) || !c.op.FixedVersion {
		return false
	}
	later := func(ch change) bool { return c.op.Version().Less(ch.written) }
	return slices.ContainsFunc(c.keys, func(key int) bool { return w.changed(key, later) }) ||
		(w.doomed != 0 || w.retired) && slices.ContainsFunc(w.writes, func(wr *write) bool {
			return wr.Fill != nil && wr.Latest >= c.op.ID.Time && wr.open > 0 && slices.Contains(c.keys, wr.Key)
		})
}

// fallBack marks a session as having been given a row by the database. The row is of none
// of the run's keys, so their reads are judged as before.
func (w *world) fallBack(s *session) {
	free := uint64(math.MaxUint64)
	for _, k := range w.keys {
		marked, _ := token.Parse([]byte(token.BypassOf(k.name)))
		free &^= marked.Bypass.Keys
	}
	w.count("fallbacks")
	s.token += fmt.Sprintf(".db-%016x", free&-free)
}
