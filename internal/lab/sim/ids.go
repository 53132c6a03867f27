package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// idMix has the shares of writes, in percent, that follow a fallback to the database, whose
// IDs lead the clock by nearly as much as they may, and whose IDs are a message's.
type idMix struct {
	fallbacks, leading, messages int
	// queue has the messages that no write has used.
	queue []*message
}

// message is one that a session has sent to a queue.
type message struct {
	stamp token.MessageStamp
	// past is its sender's, and clock is at least every clock and ID when it was sent.
	past  oracle.Set
	clock stamp.Time
}

func newIDMix(d dice) idMix {
	return idMix{fallbacks: pick(d, 0, 0, 10), leading: pick(d, 0, 0, 15), messages: pick(d, 0, 0, 30)}
}

// sometimes is percent that leaves the dice alone for a share of zero.
func (w *world) sometimes(share int) bool { return share != 0 && w.percent(share) }

// chooseID gives most writes an ID, and may first mark the session as a fallback does.
func (c *client) chooseID(op *gateway.Op) {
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
	if op.Kind != gateway.Fill && w.sometimes(w.ids.messages) {
		c.handle(op)
	}
}

// handle gives a write the ID of its session's last message, or else of the latest.
// The oracle knows each write by one message, so none is handled twice.
func (c *client) handle(op *gateway.Op) {
	w := c.w
	i := slices.Index(w.ids.queue, c.sent)
	if i < 0 || w.percent(30) {
		i = len(w.ids.queue) - 1
	}
	if i < 0 {
		return
	}
	c.handling = w.ids.queue[i]
	w.ids.queue = slices.Delete(w.ids.queue, i, i+1)
	w.count("writes with a message's ID")
	op.SetStep(c.handling.stamp, w.IntN(gateway.MaxStep+1))
}

// sendMessage sometimes stamps one in place of the client's next call.
func (c *client) sendMessage() bool {
	if !c.w.sometimes(c.w.ids.messages / 2) {
		return false
	}
	ask := c.w.stampFor(c.at, c.session)
	ask.then = c.await(func(*call) { c.rest() })
	c.w.send(ask, 0)
	c.unlessAnswered(readWithin, c.rest)
	return true
}

// stampFor returns a call that sends a message of a session.
func (w *world) stampFor(m *machine, s session) *call {
	c := &call{m: m, session: s, op: gateway.Op{Kind: gateway.Stamp}}
	c.succeeded = func() {
		w.count("stamps")
		at := c.op.Stamp.Time
		if at <= s.stamped {
			w.failf("out of order: %v gave %d after a message of %d", c, at-epoch, s.stamped-epoch)
		}
		w.highest = max(w.highest, at)
		c.session.stamped, c.session.sent = at, &message{c.op.Stamp, s.past.Writes, w.moment().Clock}
		w.ids.queue = append(w.ids.queue, c.session.sent)
	}
	return c
}

// requireAfterMessages checks that no message in a write's past could undo it.
func (w *world) requireAfterMessages(c *call) {
	if at := c.op.Version().Time; !c.op.FixedVersion && at <= c.session.stamped {
		w.failf("out of order: %v has the version %d after a message of %d", c, at-epoch, c.session.stamped-epoch)
	}
}

// rightlySuperseded reports whether a message's write got STALE, and a later write of one of its keys
// has been logged: for an atomic one, by its commit record. After a loss, a fill may stand for one.
func (w *world) rightlySuperseded(c *call) bool {
	if !errors.Is(c.op.Err, gateway.ErrStale) || !c.op.FixedVersion {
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
