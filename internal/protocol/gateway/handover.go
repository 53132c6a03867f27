package gateway

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A plain client may keep a lock on one connection and its data on another, and no token joins the two.
// In one region that is sound, since plain reads show all that was acknowledged. Between regions:
//
//  1. A plain decision, or a plain delete of a homed key, first polls its caller's region, and depends
//     on all that this has acknowledged. So a release carries the writes that were made under its lock.
//  2. A plain decision is answered only once a poll has announced its past to every shard of that region;
//     see replica/announce.go. So whoever is granted the lock reads those writes, on any connection.
//
// The calls of one flush share a request, and an aggregator shares its poll among nodes. The first poll also
// announces the node's floor. A decision in this region seldom depends on more, and then needs no second.

var (
	errUnpolled = fmt.Errorf("%w a plain decision, delete or change of TTL waits for every shard of its region, and one did not answer in time; nothing was done", ErrTryAgain)
	errUnspread = fmt.Errorf("%w the key's home has answered, but not every shard of this region could show that in time; the write may have taken effect", ErrTryAgain)
)

// handovers is what a node knows of such polls.
type handovers struct {
	// next has the calls of the next request, or is nil.
	next *regionPoll
	// early have answers whose past the floor has yet to cover.
	early []farAnswer
	// shown is a past that every shard has been told of.
	shown stamp.Vector
	// forFeed is the last that ShowEverywhere has asked for.
	forFeed *regionPoll
}

// regionPoll is one request for a poll.
type regionPoll struct {
	// before wait to begin, in their slots, and after have succeeded.
	before []slotted
	after  []*Op
	// announces is the past that it is to announce.
	announces stamp.Vector
	ended     bool
}

type slotted struct {
	op   *Op
	slot int
}

// polledFor is how far an Op has come with its first poll.
type polledFor struct {
	// awaited is nil unless it waits for one. Polled says that its token has what that found.
	awaited *regionPoll
	polled  bool
}

// handsOver reports whether an Op may release a lock, to a holder in another region. A far change of TTL needs
// the first poll too: it reads in a home that may be new, and not yet show what this region wrote before.
func (g *Gateway) handsOver(op *Op) bool {
	if op.Kind == Expire {
		return op.Plain && g.isHomedAbroad(op.Keys[0])
	}
	if !op.Plain || op.Kind != Decide && !op.deletes() || !g.hasOtherRegions() {
		return false
	}
	table := g.env.Scopes
	return slices.ContainsFunc(op.Keys, func(key []byte) bool { return table.IsHomed(key, g.env.Map) && !table.InEachRegion(key) })
}

func (g *Gateway) hasOtherRegions() bool {
	for r := range g.env.Map.LiveIn(topology.Everywhere) {
		if r != g.home {
			return true
		}
	}
	return false
}

func (h *handovers) nextPoll() *regionPoll {
	if h.next == nil {
		h.next = new(regionPoll)
	}
	return h.next
}

// awaitsPoll reports whether it holds an Op that is to begin.
func (g *Gateway) awaitsPoll(op *Op) bool {
	state := &op.far.polledFor
	if state.polled || state.awaited == nil && !g.handsOver(op) {
		return false
	}
	if op.heldFor = errUnpolled; state.awaited == nil {
		poll := g.handovers.nextPoll()
		state.awaited, poll.before = poll, append(poll.before, slotted{op, op.slot})
		if op.Kind == Decide && !g.isFar(op) {
			poll.announces.Merge(new(g.env.Floor()))
		}
	}
	return true
}

// conclude delivers an Op that has ended, once every shard shows its past if that is promised.
func (g *Gateway) conclude(op *Op) {
	if op.short || op.Err != nil || op.Kind != Decide || !op.far.polled {
		g.deliver(op)
	} else if !g.spread(op) {
		g.handovers.early = append(g.handovers.early, farAnswer{op: op, due: g.env.Mono + nodeview.ReadWait})
	}
}

// spread reports false if the floor is still short of the Op's past. A poll would then keep the other calls waiting.
func (g *Gateway) spread(op *Op) bool {
	past := op.Token.Past()
	g.env.Clamp(&past)
	if past[g.home] = 0; g.handovers.shown.Covers(&past) {
		g.deliver(op)
		return true
	}
	if _, awaits := g.env.Awaits(&past, g.local.Horizon); awaits {
		return false
	}
	poll := g.handovers.nextPoll()
	poll.after = append(poll.after, op)
	poll.announces.Merge(&past)
	return true
}

func (g *Gateway) tickHandovers() {
	g.handovers.early = slices.DeleteFunc(g.handovers.early, func(a farAnswer) bool {
		if g.spread(a.op) {
			return true
		}
		if g.env.Mono >= a.due {
			g.deliverUnspread(a.op)
		}
		return g.env.Mono >= a.due
	})
}

func (g *Gateway) deliverUnspread(op *Op) {
	g.counts.Refusals++
	op.Err = errUnspread
	g.deliver(op)
}

// PollDue reports whether FlushPoll has anything to do.
func (g *Gateway) PollDue() bool { return g.handovers.next != nil }

// FlushPoll asks for one poll, for all the calls that have come to wait since the last.
func (g *Gateway) FlushPoll() {
	if poll := g.handovers.next; poll != nil {
		g.handovers.next = nil
		c := g.inBackground(&Op{Kind: handing, Done: func(*Op) {}}).(*handover)
		c.poll = poll
		c.start(g)
	}
}

// handover asks an aggregator for that poll.
type handover struct {
	basic
	poll *regionPoll
}

func (c *handover) start(g *Gateway) {
	g.env.Clamp(&c.poll.announces)
	c.poll.announces[g.home] = 0
	c.request.Announced, c.parts, c.deadline = c.poll.announces, append(c.parts, part{}), g.env.Mono+g.readWait(c.Op)
	g.startRound(c.Op, wire.Barrier)
}

func (c *handover) next(g *Gateway) {
	poll, past, restart := c.poll, c.past, c.Token.Restart
	g.handovers.shown.Merge(&poll.announces)
	g.finish(c.Op, nil)
	for op := range poll.waiting(g) {
		op.Token.Cross(restart)
		op.Token.Saw(&past, 0)
		op.far.polledFor, op.deadline = polledFor{polled: true}, max(op.deadline, g.env.Mono+g.writeWait(op))
		op.heldFor = nil
		g.begin(op)
	}
	for _, op := range poll.after {
		g.deliver(op)
	}
}

func (c *handover) end(g *Gateway, err error) error {
	if c.poll.ended = true; err == nil {
		return nil
	}
	for op := range c.poll.waiting(g) {
		g.refuse(op, errUnpolled)
	}
	for _, op := range c.poll.after {
		g.deliverUnspread(op)
	}
	return err
}

// waiting yields the calls that have not timed out.
func (p *regionPoll) waiting(g *Gateway) func(func(*Op) bool) {
	return func(yield func(*Op) bool) {
		for _, w := range p.before {
			if w.slot < len(g.ops) && g.ops[w.slot] == w.op && w.op.far.awaited == p && !yield(w.op) {
				return
			}
		}
	}
}
