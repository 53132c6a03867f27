package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// An Expire reads its key, and then retimes the version that it found; see package
// mvcc. It may have to read again, but its first read fixes its target, its ID and its
// deadline. So however late it is made, it touches no later value and undoes no later change.

// longAgo is the expiry of a value that is ended at once, on any clock.
const longAgo stamp.Time = 1

// retiming is what an Expire keeps from its first read.
type retiming struct {
	id     stamp.Version
	target Result
}

type expire struct {
	decide
	retiming *retiming
}

func (c *expire) check(g *Gateway) error {
	err := c.write.check(g)
	c.readsToo = true
	return err
}

func (c *expire) admit(g *Gateway) (final bool, err error) {
	return g.admitWrite(&c.write, ifLarge(c.Transfer))
}

func (c *expire) start(g *Gateway) {
	if c.command != nil {
		c.decide.start(g)
		return
	}
	if c.enter(g); !g.plan(c.Op, c.Keys) {
		return
	}
	c.request.Read.Versions = true
	c.request.Read.Outlines = c.request.Read.Outlines || c.retiming != nil
	if c.unapplied != nil && c.unapplied.mark != c.applied {
		c.request.Read.MaxValue = 0
	}
	c.unapplied = nil
	if c.Plain {
		g.startRound(c.Op, wire.Fresh)
	} else {
		g.startRound(c.Op, wire.Read)
	}
}

func (c *expire) next(g *Gateway) {
	switch verb := c.request.Verb; {
	case c.decides():
		c.decided(g)
	case c.command != nil:
		c.decide.next(g)
	case verb == wire.Write:
		c.acknowledge(g)
	case !c.goesOn(g):
	case verb == wire.Peek:
		c.Token.Saw(&c.past, c.now)
		g.startSnapshot(&c.look)
	case c.readsVersions():
		c.aim(g)
	default:
		c.Token.Saw(&c.past, c.now)
		c.found(g)
	}
}

func (c *expire) retake(g *Gateway) {
	if c.request.Verb == wire.Write && !c.decides() {
		c.again(errUnacked)
	} else {
		c.decide.retake(g)
	}
}

// aim fixes the change's target and its ID, and sends it.
func (c *expire) aim(g *Gateway) {
	if g.fixVersion(&c.write) {
		c.retiming = &retiming{id: c.version, target: c.Results[0]}
		c.send(g)
	}
}

// found follows the read.
func (c *expire) found(g *Gateway) {
	found := &c.Results[0]
	switch {
	case found.Type != table.String && c.retiming == nil:
		c.decideInstead(g)
	case found.retained && c.retiming == nil:
		c.aim(g) // the value may be elsewhere, and must be deleted there
	case !found.Found && c.retiming != nil && found.retimed == c.retiming.id: // an earlier copy has ended the value
		*found = c.retiming.target
		c.answer(g)
	case !found.Found, c.retiming == nil && found.Expires == 0 && c.TTL == 0 && c.Deadline == 0:
		c.answer(g)
	case c.retiming == nil:
		// The change repeats the value, and so is as large a write.
		if size := len(found.Value) + found.Withheld; size > largeBytes {
			c.Transfer = size
		}
		c.aim(g)
	case found.Version == c.retiming.target.Version, found.outline != nil && mvcc.IsTwin(found.outline, c.retiming.target.Version):
		c.retiming.target.Version = found.Version
		*found = c.retiming.target
		c.prepareToWrite()
		c.send(g)
	case found.Type != table.String && found.outline != nil && mvcc.DatesOf(found.outline).Source == c.retiming.target.Version:
		// A decision has kept the target's deadline, so the change cannot count as made before it.
		c.request.Write.Retiming, c.deadline = stamp.Version{}, max(c.deadline, g.env.Mono+2*g.writeWait(c.Op))
		c.decideInstead(g)
	default: // it counts as made just before the write that has replaced its target
		*found = c.retiming.target
		c.answer(g)
	}
}

// again holds an Expire, to begin again at the next tick. It lacks room, or else a
// replica lacks the value which was read, as that may still be in a commit record.
func (c *expire) again(why error) {
	c.Token.Saw(&c.past, c.now)
	c.beginAgain(why)
}

func (c *expire) send(g *Gateway) {
	if !g.admitLarge(c.Op, ifLarge(c.Transfer)) {
		c.unapplied = nil
		c.again(errLargeWrites)
		return
	}
	c.applyFound(g)
	id, expires := c.retiming.id, c.Deadline
	if c.TTL != 0 {
		expires = id.Time + c.TTL
	}
	if expires != 0 && expires <= id.Time {
		expires = longAgo
	}
	c.request.Write.Step, c.request.Write.Retiming = wire.RetimeStep, id
	c.request.Write.Record = mvcc.Record{Version: c.retiming.target.Version, Expires: expires}
	if !c.retiming.target.Found {
		c.request.Write.Record = mvcc.Retimed(c.retiming.target.outline, id, 0)
	}
	g.startRound(c.Op, wire.Write)
}
