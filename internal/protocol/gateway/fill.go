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
	// Absent says that the database had no row for the Miss, so the Fill has no value.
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

// probes reports whether the Op is a fill that begins with a read.
func (op *Op) probes() bool { return op.Kind == Fill && op.Revision != 0 }

func (g *Gateway) startProbe(op *Op) {
	op.request.Load = probe
	g.startRound(op, wire.Fresh)
}

// endProbe refuses a fill, or makes it.
func (g *Gateway) endProbe(op *Op) {
	found, ticket := &op.Results[0], &op.Ticket
	if found.Ticket.Miss == nil {
		g.finish(op, errReadLate)
		return
	}
	known := max(found.Ticket.Miss.Revision, ticket.Miss.Revision)
	op.deadline = max(op.deadline, g.env.Mono+g.writeWait(op))
	if op.Revision.Below(known) {
		g.finish(op, fmt.Errorf("%w the row has revision %d, so load it again from the primary; known revision %d", ErrStale, op.Revision-1, known-1))
		return
	}
	g.startFill(op, ticket)
}

func (g *Gateway) startFill(op *Op, ticket *Ticket) {
	var expires stamp.Time
	switch {
	case op.TTL != 0:
		expires = ticket.At + op.TTL
	case op.Deadline != 0:
		expires = max(op.Deadline, ticket.At) // its tombstone is no older than the fill
	}
	// Replicas forget dots from before Grace ago. The rest is for the way to one. It moves in
	// steps, so that the copies of a fill seldom differ.
	miss, grace := *ticket.Miss, g.env.Tuning.Grace
	age := max(g.env.Now-ticket.At, 0)
	miss.Floor = min(miss.Through, ticket.At+age-age%(grace/8)-grace/2)
	op.request.Record = mvcc.NewFill(miss, ticket.At, op.Value, expires, op.Revision)
	if packed := g.vetPacked(op, op.Keys[0], op.Value, op.packed); packed != nil { // its version and digest are those of the value as it was written
		op.request.Record.Value, op.request.Record.Packed = packed, true
	}
	if op.Ticket.Absent {
		op.request.Record = mvcc.Absence(&op.request.Record)
	}
	if op.Ticket.Hint {
		mvcc.InheritDispute(&op.request.Record)
	}
	if keyspace.OfGroup(op.Keys[0]) {
		mvcc.SetInterchangeable(&op.request.Record)
	}
	if op.Ticket.At-miss.Through > nodeview.MaxLead {
		mvcc.DateFill(&op.request.Record, op.Ticket.At)
	}
	op.request.Cut, op.request.Now = op.Token.Past(), ticket.At
	// Readers must be lifted above every version in its past, and its own is low.
	// A stamp cannot stand for a time that leads, nor for one that may lie in an outage, as
	// an expiry may, even in one that has yet to end. Replicas would refuse that. Nor can this
	// region's, if another stamps it.
	far := !g.env.Map.SetOf(op.parts[0].shard).Has(g.home)
	if now := op.Token.Now; far || now > g.env.Present() || now > op.request.Cut[g.home] && !g.ledger.Uptime.Has(now) {
		mvcc.CarryLead(&op.request.Record, now)
	} else {
		op.request.Cut.Raise(g.home, now)
	}
	g.startRound(op, wire.Write)
}
