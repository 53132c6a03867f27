package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A write of a homed key takes all its rounds in that key's home; see topology.Mode. From another region
// its parts are far, and it is answered as a decision is, once this region shows it. Free keys that are
// written together with homed ones go along.

var (
	// ErrAcrossHomes refuses an atomic write or a decision that no one region may make.
	ErrAcrossHomes = errors.New("ERR the keys of one atomic write or decision must have the same home or none, and these are homed in different regions; nothing was written")
	// ErrFree refuses a decision on a free key. The error that wraps it says how to give the key a home.
	ErrFree = errors.New("ERR this command is a decision, and its key has no home; nothing was done")

	errHomesUnsure = fmt.Errorf("%w this node may have missed a change of homes; nothing was done", ErrTryAgain)
)

// homing is what an Op knows of the home of its keys, which is its decidedIn.
type homing struct {
	// homed says that it has one.
	homed bool
	// outbidding says that it waits for the versions that its keys have in this region, and outbid that
	// it has them. Here marks the Op that fetches those.
	outbidding, outbid, here bool
}

// inHome reports whether the Op's round goes to its decidedIn.
func (op *Op) inHome() bool { return op.far.homed || op.decides() }

// findHome routes a write by the node's table.
func (g *Gateway) findHome(op *Op) error {
	h := &op.far.homing
	h.homed = false
	for _, key := range op.Keys {
		switch r, homed := g.env.Scopes.WrittenIn(key); {
		case !homed:
		case h.homed && r != op.decidedIn:
			return ErrAcrossHomes
		default:
			h.homed, op.decidedIn = true, r
		}
	}
	if !h.homed {
		return nil
	}
	return cmp.Or(g.checkHome(op.decidedIn), g.checkShowable(op))
}

// refuseForHomes routes an Op that is to begin, or else ends or holds it, and reports whether it did that.
func (g *Gateway) refuseForHomes(op *Op) bool {
	var err error
	if op.Kind == Decide {
		err = g.checkOneHome(op.Keys)
	} else if op.is(writes|forWrites) && g.env.Scopes.HasHomes() && !op.far.here {
		err = g.findHome(op)
	}
	switch {
	case err == nil:
		return op.is(writes|forWrites) && g.outbidsHere(op)
	case errors.Is(err, ErrTryAgain), errors.Is(err, ErrBusy):
		g.split(op)
		for i := range op.parts { // a run's other writes can go on
			p := &op.parts[i]
			p.done = !slices.ContainsFunc(op.keys[p.first:p.end], g.isHomedAbroad)
		}
		g.refuse(op, err)
	case g.answeredSince < op.since: // a peer sends a newer table ahead of its answer
		g.network.AskTheTime(op.since)
		op.heldFor = errHomesUnsure
	default:
		g.finish(op, err)
	}
	return true
}

func (g *Gateway) isHomedAbroad(key []byte) bool {
	r, homed := g.env.Scopes.WrittenIn(key)
	return homed && r != g.home
}

// checkOneHome refuses a decision that no one region may make.
func (g *Gateway) checkOneHome(keys [][]byte) error {
	for i, key := range keys {
		if err := g.checkHomed(key); err != nil {
			return err
		}
		if table, m := g.env.Scopes, g.env.Map; i > 0 && table.HomeOf(key, m).Region != table.HomeOf(keys[0], m).Region {
			return ErrAcrossHomes
		}
	}
	return nil
}

// checkHomed refuses a decision on a free key.
func (g *Gateway) checkHomed(key []byte) error {
	if g.env.TakesDecisions(key) {
		return nil
	}
	table, m := g.env.Scopes, g.env.Map
	rule := table.HomeOf(key, m)
	if _, coming := table.WrittenIn(key); coming && !m.Homed(rule) {
		return fmt.Errorf("%w the key is being given a home; nothing was done; %s", ErrTryAgain, topology.UnfinishedHomes)
	}
	prefix, home := max(topology.SuggestPrefix(key), rule.Prefix), g.home
	for _, scope := range table.Current().List {
		if scope.Covers(key) {
			prefix = max(prefix, scope.Prefix)
		}
	}
	if !rule.Set.Has(home) {
		home = rule.Region
	}
	return fmt.Errorf("%w; run: waypoint home set %q %s", ErrFree, prefix, g.regionName(home))
}

// outbidsHere reports whether a plain write waits for the versions that its keys have in this region. It must beat those,
// and the home to which it goes may not have them yet: a key may be free, or have been written here until just now.
func (g *Gateway) outbidsHere(op *Op) bool {
	h := &op.far.homing
	if !h.homed || h.outbid || op.decidedIn == g.home || !op.Plain {
		return false
	}
	if h.outbidding {
		op.heldFor = errReadLate
		return true
	}
	blind := op.Kind != Del && op.Kind != Expire // those poll instead; see handsOver
	free := &Op{Kind: Outbid, Plain: true, Token: op.Token, Place: op.Place, Waited: op.Waited}
	for _, key := range op.Keys {
		if !g.isHomedAbroad(key) || blind && g.env.Scopes.Of(key).Has(g.home) {
			free.Keys = append(free.Keys, slices.Clone(key))
		}
	}
	if len(free.Keys) == 0 {
		return false
	}
	op.heldFor, free.far.here = errReadLate, true
	mixed := slices.ContainsFunc(op.Keys, func(key []byte) bool { return !g.isHomedAbroad(key) })
	slot, since := op.slot, op.since
	free.Done = func(*Op) {
		if slot < len(g.ops) && g.ops[slot] == op && op.since == since { // it has not timed out
			h.outbidding, h.outbid = false, free.Err == nil || !mixed && errors.Is(free.Err, errOvertaken) // the home judges that again
			op.Token.Now, op.Beats = max(op.Token.Now, free.Token.Now), max(op.Beats, free.Beats)
		}
	}
	if h.outbidding = true; mixed {
		op.deadline += g.farTrip(op.decidedIn) // a free key's scope may be far as well
	}
	g.Submit(free)
	return true
}

// retake sends a round of writes again, which a replica has refused since their home is another, or is not ready.
// They keep their version, so a copy that was logged first does no harm.
func (w *write) retake(g *Gateway) {
	if w.request.Verb != wire.Write {
		w.look.retake(g)
		return
	}
	was, counted := w.writtenIn(g), w.decides()
	if g.findHome(w.Op) != nil {
		g.refuse(w.Op, errUnacked)
		return
	}
	moved := w.writtenIn(g) != was
	if counted && moved && g.countsInHome(w.Op) {
		g.countInHome(w)
	} else if counted {
		w.request.Write.Step = wire.Single
	}
	w.parts = slices.DeleteFunc(w.parts, func(p part) bool { return !p.raised })
	w.request.Cut.Merge(&w.past)
	w.request.Write.Homebound = false
	queued := len(g.ready)
	if g.startRound(w.Op, wire.Write); !moved && !counted {
		g.ready = g.ready[:queued] // it is sent at the next tick
	}
}

func (op *Op) writtenIn(g *Gateway) stamp.Region {
	if op.far.homed {
		return op.decidedIn
	}
	return g.home
}

// countsInHome reports whether an Op is a delete whose count must be exact.
func (g *Gateway) countsInHome(op *Op) bool {
	return op.Kind == Del && op.Plain && op.Revision == 0 && g.env.Scopes.IsHomed(op.Keys[0], g.env.Map)
}

// countInHome has the decider of such a delete's key log it, and count it; see decider/deletes.go.
func (g *Gateway) countInHome(w *write) {
	w.decidedIn = g.env.Scopes.HomeOf(w.Keys[0], g.env.Map).Region
	args := &w.request.Write
	args.Step, args.Homebound = wire.DecideStep, false
	args.Decision = wire.Decision{
		Reflects: w.Token.Cut[w.decidedIn], MarksResolved: true, Unnamed: true, Wanted: w.version.Time, AfterPause: true,
		// If it has found nothing, one more report brings the writes that were on their way, and that it will erase.
		Fresh: w.Results[0].Found,
	}
	if args.Decision.Saw = w.Results[0].shownVersion(); w.yielded {
		args.Decision.Saw = w.yielding.saw
	}
	if w.unapplied != nil {
		args.Decision.Watch = &wire.Watch{Found: w.Results[0].Found, Version: w.unapplied.mark.Version}
	}
	w.deadline += 2 * g.writeWait(w.Op) // it takes up to three more trips within its group
}

// shownVersion returns that of the value which a plain delete has found, or zero.
func (r *Result) shownVersion() stamp.Version {
	if !r.Found || r.outline == nil {
		return stamp.Version{}
	}
	return r.outline.Version
}

// sinceSubmit returns how long the gateway has had an Op.
func (g *Gateway) sinceSubmit(op *Op) stamp.Time { return g.env.Mono - op.since - op.Waited }
