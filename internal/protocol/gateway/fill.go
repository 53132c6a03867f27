package gateway

import (
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A fill's way through its gateway. One that has a revision first
// probes its key. That read covers the session's token, so STALE accounts for every
// revision that the session knows of. Replicas judge the fill again by all that
// reaches them later; see package mvcc.

var (
	probe = &wire.LoadOptions{Probe: true}

	errValueStands = fmt.Errorf("%w the key has a written value, which only a row replaces; nothing was cached", ErrStale)
	// ErrForgotten refuses a ticket for a row that was read some time ago; see wire.LoadOptions.Unused.
	ErrForgotten = errors.New("ERR the key's shard has forgotten or lost earlier writes, so an old row could undo one; " +
		"read the row after an ordinary WP.LOAD, or write it, as --overwrite does")
)

// Ticket records what a miss saw.
type Ticket struct {
	// Miss is nil unless the read found no value.
	Miss *mvcc.Miss
	// At is when the miss happened.
	At stamp.Time
	// Hint says that the row is from a backup, in which read-through calls did not trust it. It stays a miss for them.
	Hint bool
	// Written says that the row is from a backup, in which it was a written value. The Miss is of an unused key.
	Written bool
	// Absent says that the database had no row for the Miss, so the Fill has no value but any generation.
	// With a TTL, that is cached.
	Absent bool
}

// latest returns the time of the version that the miss saw, or zero.
func (t *Ticket) latest() stamp.Time {
	if t.Miss == nil {
		return 0
	}
	return t.Miss.Version.Time
}

// loadOptions returns those of a read. A session that has bypassed the cache for the key
// takes only a written value, or a fill that is surely newer than its row, though it be from a standby. No
// other caller's load would do, so it waits for none.
func (g *Gateway) loadOptions(op *Op) *wire.LoadOptions {
	bypass := op.Token.Bypass
	if op.Load == nil || op.Load.Tends() || !bypass.Covers(op.Keys[0]) || keyspace.OfGroup(op.Keys[0]) {
		return op.Load
	}
	own := *op.Load
	own.Loader, own.Since = 0, bypass.At+wire.StandbyLag+idLead
	return &own
}

// NeedsPrimary reports whether the row for a load's miss must not come from a standby,
// which could be behind a row that the session was given. Revisions tell that only if the
// cache took that row with one, and not in a group, whose rows may change without one. A
// hint is always checked against the primary.
func (op *Op) NeedsPrimary() bool {
	ticket := &op.Results[0].Ticket
	unjudged := ticket.Miss.Unrevised
	if len(op.Load.Prefix) > 0 {
		unjudged = ticket.Miss.Seen.Max()
	}
	return op.Results[0].hint || op.Token.Bypass.Covers(op.Keys[0]) || unjudged > max(ticket.At-wire.StandbyLag, 0)
}

// Hint reports whether the value, or the one that a miss stands for, was set with a revision.
func (r *Result) Hint() bool { return r.hint }

func (g *Gateway) checkTicket(ticket *Ticket) error {
	if latest := max(ticket.latest(), ticket.Miss.Seen.Max(), ticket.Miss.Through); latest > g.env.Now+nodeview.MaxLead {
		return g.checkAge("ticket", latest)
	}
	return g.checkAge("ticket", ticket.At)
}

// forgotten reports whether a load asked for an unused key, and its replica cannot tell.
func (op *Op) forgotten() bool {
	return op.Load != nil && op.Load.Unused && op.Results[0].Ticket.Miss != nil && op.Results[0].Ticket.Miss.Forgetful
}

type fill struct{ write }

func (c *fill) vet(g *Gateway) error { return g.admitTicket(&c.Ticket) }

func (c *fill) start(g *Gateway) {
	if c.Revision == 0 {
		if g.plan(c.Op, nil) {
			c.send(g)
		}
	} else if g.plan(c.Op, c.Keys) {
		c.request.Read.Load = probe
		g.startRound(c.Op, wire.Fresh)
	}
}

func (c *fill) next(g *Gateway) {
	if c.request.Verb == wire.Write {
		c.acknowledge(g)
	} else {
		c.endProbe(g)
	}
}

// endProbe refuses a fill, or makes it.
func (c *fill) endProbe(g *Gateway) {
	found, ticket := &c.Results[0], &c.Ticket
	if found.Ticket.Miss == nil {
		g.finish(c.Op, errReadLate)
		return
	}
	known := max(found.Ticket.Miss.Revision, ticket.Miss.Revision)
	c.deadline = max(c.deadline, g.env.Mono+g.writeWait(c.Op))
	if c.Revision.Below(known) {
		g.finish(c.Op, fmt.Errorf("%w the row has revision %d, so load it again from the primary; known revision %d", ErrStale, c.Revision-1, known-1))
		return
	}
	c.send(g)
}

func (c *fill) send(g *Gateway) {
	ticket := &c.Ticket
	var expires stamp.Time
	switch {
	case c.TTL != 0:
		expires = ticket.At + c.TTL
	case c.Deadline != 0:
		expires = max(c.Deadline, ticket.At) // its tombstone is no older than the fill
	}
	// Replicas forget dots from before Grace ago. The rest is for the way to one. It moves in
	// steps, so that the copies of a fill seldom differ.
	miss, grace := *ticket.Miss, g.env.Tuning.Grace
	age := max(g.env.Now-ticket.At, 0)
	miss.Floor = min(miss.Through, ticket.At+age-age%(grace/8)-grace/2)
	c.request.Write.Record = mvcc.NewFill(miss, ticket.At, c.Value, expires, c.Revision)
	if packed := g.vetPacked(c.Op, c.Keys[0], c.Value, c.packed); packed != nil { // its version and digest are those of the value as it was written
		c.request.Write.Record.Value, c.request.Write.Record.Packed = packed, true
	}
	if c.Ticket.Absent && expires != 0 {
		c.request.Write.Record = mvcc.NewNoRow(miss, ticket.At, c.Value, expires)
	} else if c.Ticket.Absent {
		c.request.Write.Record = mvcc.Absence(&c.request.Write.Record)
	}
	c.request.Write.Restores = c.Ticket.Written
	if c.Ticket.Hint {
		mvcc.InheritDispute(&c.request.Write.Record)
	}
	if keyspace.OfGroup(c.Keys[0]) && !mvcc.IsNoRow(&c.request.Write.Record) {
		mvcc.SetInterchangeable(&c.request.Write.Record)
	}
	if c.Ticket.At-miss.Through > nodeview.MaxLead {
		mvcc.DateFill(&c.request.Write.Record, c.Ticket.At)
	}
	c.request.Cut, c.request.Now = c.Token.Past(), ticket.At
	// Readers must be lifted above every version in its past, and its own is low.
	// A stamp cannot stand for a time that leads, nor for one that may lie in an outage, as
	// an expiry may, even in one that has yet to end. Replicas would refuse that. Nor can this
	// region's, if another stamps it.
	far := g.isFar(c.Op)
	if now := c.Token.Now; far || now > g.env.Present() || now > c.request.Cut[g.home] && !g.ledger.Uptime.Has(now) {
		mvcc.CarryLead(&c.request.Write.Record, now)
	} else {
		c.request.Cut.Raise(g.home, now)
	}
	g.startRound(c.Op, wire.Write)
}
