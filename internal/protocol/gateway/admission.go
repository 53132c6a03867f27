package gateway

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// admission judges the tokens and IDs that calls bring.
//
// Anyone can make a well-formed token, so its times are claims. A read keeps them
// to its own session. A write hands them to whoever reads its key, and so begins
// only once the node can bear them out. Until then it is held, and only its own
// session waits.
//
// Invariant: a time that one session takes on from another's write has been
// reached by a clock of this cluster, or by the regional cut of the reader's
// region. Only a version may lead, and by no more than an ID may.
type admission struct {
	// answeredSince is when the latest ping was sent that a node of this region has answered with cluster time.
	// unleaptSince is the same for nodes whose wall clocks are not ahead, and so rule a leap out.
	answeredSince, unleaptSince stamp.Time
	// awaited has, for each region, the earliest time whose arrival a write waits for, or zero.
	awaited stamp.Vector
	// unheard has a bit for each live region that was Unheard at the last tick.
	unheard uint8
	// cutOffAt is when the node, missing some region, was last cut off from its own too.
	cutOffAt stamp.Time
}

var (
	errAhead     = fmt.Errorf("%w the token is ahead of this server's clock", ErrTryAgain)
	errNoRegion  = fmt.Errorf("%w the token names a region that this server does not know", ErrTryAgain)
	errUncovered = fmt.Errorf("%w this region cannot cover the token yet; nothing was written", ErrTryAgain)
	errForeign   = fmt.Errorf("%w %w", ErrBadToken, token.ErrForeign)
	errFuture    = fmt.Errorf("%w the token is from the far future", ErrBadToken)
)

// Admit checks a token as Submit would, and begins its session if it is new.
func (g *Gateway) Admit(t *token.Token) error {
	if until := t.Unanswered.Until; until <= g.env.Now || g.isBeyondDeadlines(until) {
		t.PassUnanswered()
	}
	switch lead := t.Now - g.env.Now; {
	case t.Cluster != 0 && t.Cluster != g.env.Map.Cluster:
		return errForeign
	case !g.clock.Agreed():
		return errStarting
	case lead > nodeview.MaxLead:
		return g.whyAhead(t)
	case t.Cluster == 0 || t.Era == token.NoEra:
		t.Cluster, t.Era = g.env.Map.Cluster, g.env.Era
	}
	t.DateBypass(g.env.Now)
	if err := g.checkRetirement(t); err != nil {
		return err
	}
	return g.checkHistory(t)
}

var errTicketAhead = fmt.Errorf("%w the ticket is ahead of this server's clock; nothing was written", ErrTryAgain)

// admitTicket is checkTicket, but blames no caller for a miss at a node whose clock has leapt.
func (g *Gateway) admitTicket(ticket *Ticket) error {
	if ticket.Miss != nil && ticket.At > g.env.Now+idLead && g.clock.MayLeapTo(ticket.At) {
		return errTicketAhead
	}
	return g.checkTicket(ticket)
}

// whyAhead refuses a token that is ahead of the clock. After a disaster it may
// be the clock that is wrong, having begun again from slow wall clocks.
func (g *Gateway) whyAhead(t *token.Token) error {
	switch {
	case !g.local.SureOfTime() || g.clock.MayBeBehind(t.Now):
		return errAhead
	case g.env.Era != 0 && t.Era != g.env.Era:
		return g.lostBeforeEra()
	}
	known, past := g.ledger.Restarts.Restarts, t.Past()
	far := t.Now-g.env.Now > farFuture && !g.clock.JustStepped()
	switch {
	case far && known.Gave(t.Restart, past.Max()):
		return errFuture
	case far && g.env.Restart != 0 && g.env.AllHaveSpoken(g.env.Restart): // the clock began again from a backup
		return lostInRestore(t)
	case far || !known.Knows(t.Restart):
		return errOtherHistory
	}
	return errAhead
}

// admitWrite returns nil if a write may begin, or else what it is refused with
// should its time run out first, or at once if that is final.
func (g *Gateway) admitWrite(w *write, large int64) (final bool, err error) {
	t := &w.Token
	past := t.Past()
	if g.namesUnknownRegion(&past) {
		return false, errNoRegion // it would never become visible
	}
	// The write's stamp will lie above the past, and later writes' above that.
	version := max(t.Now, w.Ticket.latest())
	if past.Max() > g.env.Present() || version > g.env.Now+idLead || g.awaitsClock(w) {
		// Admit and checkTicket bound the wait for the clock. A write without an ID gets no
		// more time, since it would undo what its client writes after giving up.
		if !w.lacksID() {
			w.deadline = g.env.Mono + g.writeWait(w.Op)
		}
		return false, errAhead
	}
	if g.isEarly(w.Op) {
		return false, errEarly
	}
	if final, err := g.awaitArrival(w.Op, &past); err != nil {
		return final, err
	}
	if !g.admitLarge(w.Op, large) {
		return false, errLargeWrites
	}
	return false, nil
}

// homebound reports whether the token claims to have used no other region.
func (g *Gateway) homebound(t *token.Token) bool { return t.Visited&^(1<<g.home) == 0 }

func (g *Gateway) namesUnknownRegion(past *stamp.Vector) bool {
	for r, at := range past {
		if at != 0 && g.env.Map.Regions[r] == nil {
			return true
		}
	}
	return false
}

// withinCut reports whether sessions that stay in this region can come by past's
// times for the others.
func (g *Gateway) withinCut(past *stamp.Vector) bool {
	for r, at := range past {
		region := stamp.Region(r)
		if at > g.env.Cut[r] && region != g.home && at > g.local.Horizon(region) {
			return false
		}
	}
	return true
}

// crowdsOut refuses an Op that may well wait until its deadline, if it would take what
// others need. Such Ops share half of the slots, and few may wait for a region that is late.
func (g *Gateway) crowdsOut(op *Op) error {
	if g.waiting >= crowdInVain {
		past := op.Token.Past()
		if hearing, r := g.hearingOf(&past, g.env.Cut); hearing != nodeview.Heard {
			return g.cutOffFrom(r)
		}
		if err := g.whyUncoverable(past); err != nil {
			return err
		}
	}
	if g.inFlight >= maxInFlight/2 && g.outruns(&op.Token) {
		return errUncovered
	}
	return nil
}

// outruns reports whether a token is ahead of the clock or of the regional cut.
func (g *Gateway) outruns(t *token.Token) bool {
	past := t.Past()
	return t.Now > g.env.Now+idLead || past.Max() > g.env.Present() || !g.withinCut(&past)
}

// noteWaiting counts among the Held an Op that waits for its token or
// for a group that is down. One with a larger value keeps its place in the window, which
// is what bounds their memory.
func (g *Gateway) noteWaiting(op *Op) {
	if g.ops[op.slot] != op || op.waits || op.Far || g.waiting >= maxInFlight/2 || op.transferBytes() > lightBytes {
		return
	}
	forToken := !op.started || !op.is(writes) && g.outruns(&op.Token)
	if forToken || slices.ContainsFunc(op.parts, g.lacksQuorum) {
		op.waits = true
		g.waiting++
	}
}

// hearingOf returns the worst heard of the regions for which past is beyond
// reached. While a region is Heard those are on their way.
func (g *Gateway) hearingOf(past *stamp.Vector, reached stamp.Vector) (worst nodeview.Hearing, region stamp.Region) {
	for r := range stamp.Region(stamp.MaxRegions) {
		if past[r] <= reached[r] || r == g.home || !g.env.Map.Live(r) {
			continue
		}
		if hearing := g.listen(r); hearing > worst && past[r] > g.local.Horizon(r) {
			worst, region = hearing, r
		}
	}
	return worst, region
}

// listenToRegions runs at each tick, so that a silence is known from its start.
func (g *Gateway) listenToRegions() {
	g.unheard = 0
	for r := range stamp.Region(stamp.MaxRegions) {
		if r != g.home && g.env.Map.Live(r) && g.listen(r) == nodeview.Unheard {
			g.unheard |= 1 << r
		}
	}
	if g.unheard != 0 && g.CutOff() {
		g.cutOffAt = g.env.Now
	}
}

// silenceOf returns how long region r is known to have been silent. While the node was cut off itself, it could not tell.
func (g *Gateway) silenceOf(r stamp.Region) stamp.Time {
	return g.env.Now - max(g.env.Cut[r], g.cutOffAt)
}

// listen reports how well region r is heard. After a pause of its own the gateway has yet to
// read its links, so it calls no region cut off.
func (g *Gateway) listen(r stamp.Region) nodeview.Hearing {
	hearing := g.local.Hearing(r)
	if g.justResumed() {
		return min(hearing, nodeview.Late)
	}
	return hearing
}
