package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// decide has a key's home run a command; see package decider.
//
// A Plain one first reads its key, unless a poll has shown that its group answers; see handover.go. A
// refusal can then say that nothing was done. One that has waited reads it too, and so does one that follows plain
// writes. Any other does so only if the home sends it back, as it does if the key has marks.
// Should that read find a value which is only in a commit record,
// the key is given it, since a decider looks at no other shard. Another region's home names a time of its
// own for that read, so that it finds the atomic writes which the home has acknowledged.
type decide struct {
	write
	// command is nil in an Expire, until that finds a decided record.
	command []byte
	// looks says that it reads its keys, and applied is the last atomic write that it has sent to one, appliedTo.
	looks     bool
	applied   mvcc.Mark
	appliedTo []byte
	// declared is how many Keys it came with. The home has named any others, which its script came to, and the last as undeclared.
	declared   int
	undeclared []byte
	// named has such a time, which its token takes on once the floor has.
	named stamp.Vector
	// unsure says that a copy from an earlier round may yet be decided.
	unsure bool
}

var errNotDecided = fmt.Errorf("%w the key's home is moving, or an atomic write of the key is unfinished; send the call again with the same token and ID", ErrTryAgain)

// ErrLongReply refuses a decision whose reply the home has no room to keep. One that frees memory may still be made.
var ErrLongReply = fmt.Errorf("%w the replies of the last minute's decisions have used up their share of memory; nothing was changed", ErrBusy)

// Watched returns the condition that the ith key is as this Op found it. It must be a Get for Outlines.
func (op *Op) Watched(i int) *wire.Watch {
	found := &op.Results[i]
	w := &wire.Watch{Found: found.Found, Version: found.Version, Retimed: found.retimed, Settled: op.past}
	if found.retained {
		w.Evicted, w.Version = true, cmp.Or(found.outline.Version, stamp.Version{Time: mvcc.EndsBefore(found.outline)})
	}
	return w
}

// Copied reports whether a Get for Outlines has found a decided value with no date, as only a copy leaves one.
func (r *Result) Copied() bool { return r.Found && r.Type != table.String && !r.Version.Less(r.date) }

func (c *decide) check(g *Gateway) error {
	c.command, c.declared = c.Value, len(c.Keys)
	if len(c.Keys) > 1 {
		if _, err := keycmd.AddKeys(nil, c.Keys...); err != nil {
			return err
		}
	}
	return c.write.check(g)
}

func (c *decide) admit(g *Gateway) (final bool, err error) {
	if g.precedesUnheardEra(&c.Token, 0) { // its result's version may be of any age
		return false, errUncovered
	}
	if c.named != (stamp.Vector{}) {
		if r, awaits := g.env.Awaits(&c.named, g.local.Horizon); awaits {
			g.awaitFloor(r, c.named[r])
			return false, g.notArrived(r)
		}
		c.Token.Saw(&c.named, 0)
	}
	if final, err := g.roomForReply(c.Op); err != nil {
		return final, err
	}
	return c.write.admit(g)
}

func (c *decide) start(g *Gateway) {
	if !g.plan(c.Op, c.Keys) {
		return
	}
	if c.looks = c.looks || g.needsGuard(c.Op) || c.Plain && (!c.far.polled || g.hasWaited(c.Op)) || c.followsPlainWrites(g); !c.looks {
		c.send(g)
		return
	}
	c.readsToo, c.request.Read.Versions = true, true
	if c.request.Read.MaxValue = 1; c.unapplied != nil {
		c.request.Read.MaxValue = 0
	}
	c.unapplied = nil
	g.startRound(c.Op, wire.Fresh)
}

// followsPlainWrites reports whether its connection has made writes that the key's home may have yet to see.
func (c *decide) followsPlainWrites(g *Gateway) bool {
	return c.afterPlainWrites() && !c.far.polled && g.env.Scopes.HomeOf(c.Keys[0], g.env.Map).Region != g.home
}

func (op *Op) afterPlainWrites() bool { return op.Follows != 0 || len(op.Own) > 0 }

func (c *decide) next(g *Gateway) {
	switch verb := c.request.Verb; {
	case verb == wire.Write:
		c.takeToken()
		g.finish(c.Op, nil)
	case !c.goesOn(g):
	case verb == wire.Peek:
		c.Token.Saw(&c.past, c.now)
		g.startSnapshot(&c.look)
	case c.unapplied != nil:
		c.Token.Saw(&c.past, c.now)
		c.applyFound(g)
		c.forgetCommits()
		c.beginAgain(errNotDecided)
	default:
		c.Token.Saw(&c.past, c.now)
		c.send(g)
	}
}

func (c *decide) takeToken() {
	c.Token.Saw(&c.past, c.now)
	c.Token.FoldPassed(&c.past)
	c.readsToo = true
}

// applyFound gives the key a value that is only in a commit record. The atomic write's
// gateway may be paused, and a finisher would come later than a call may wait.
func (c *decide) applyFound(g *Gateway) {
	a := c.unapplied
	if a == nil || a.mark == c.applied && bytes.Equal(a.changes[0].Key, c.appliedTo) || a.changes[0].Withheld != 0 {
		return
	}
	change := &a.changes[0]
	change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
	c.applied, c.appliedTo = a.mark, change.Key
	g.apply(a, c.Token, c.Op)
}

func (c *decide) retake(g *Gateway) {
	if c.request.Verb != wire.Write {
		c.look.retake(g)
		return
	}
	if c.past != (stamp.Vector{}) && c.named == (stamp.Vector{}) && g.isDecidedElsewhere(c.Op) {
		c.named, c.deadline = c.past, max(c.deadline, g.env.Mono+2*g.writeWait(c.Op))
	}
	if key := c.undeclared; key != nil && !slices.ContainsFunc(c.Keys, func(known []byte) bool { return bytes.Equal(known, key) }) {
		if len(c.Keys) >= 2*keycmd.MaxKeys { // its script names new ones each time
			c.Keys = c.Keys[:c.declared]
		}
		c.Keys = append(slices.Clip(c.Keys), key)
	}
	c.looks, c.unsure = true, c.unsure || c.parts[0].out > 1
	c.beginAgain(errNotDecided)
}

// noteUndeclared follows a reply that sends a decision back, and may name a key that it has to read.
func (op *Op) noteUndeclared(m *wire.Reply) {
	if c, decides := op.command.(*decide); decides && op.decides() && len(m.Values) == 1 && m.Values[0].Withheld == 0 {
		c.undeclared = append([]byte{}, m.Values[0].Bytes...)
	}
}

// end keeps a refusal from promising that nothing was done, if that is not sure.
func (c *decide) end(g *Gateway, err error) error {
	g.endAwaitingClient(c.Op)
	if c.Kind == Decide {
		c.Keys, c.Results = c.Keys[:c.declared], c.Results[:min(len(c.Results), 1)]
	}
	if c.unsure && err != nil && !errors.Is(err, ErrBadID) && !errors.Is(err, ErrLost) {
		return errUnacked
	}
	return err
}

func (c *decide) send(g *Gateway) {
	c.decidedIn = g.env.Scopes.HomeOf(c.Keys[0], g.env.Map).Region
	if err := cmp.Or(g.checkHome(c.decidedIn), g.checkShowable(c.Op)); err != nil {
		g.refuse(c.Op, err)
		return
	}
	// It takes two trips within its group. Being sent back gives it no more time.
	deadline := c.deadline
	if !c.sentWrite {
		deadline = max(deadline, g.env.Mono+2*g.writeWait(c.Op))
	}
	if !g.fixVersion(&c.write) {
		return
	}
	c.deadline = deadline
	args := &c.request.Write
	args.Step, args.Above, args.Homebound = wire.DecideStep, c.Token.Now, false
	args.Record = mvcc.Record{Version: cmp.Or(c.ID, c.version), Value: c.command}
	args.Decision = wire.Decision{
		Reflects: c.Token.Cut[c.decidedIn], MarksResolved: c.looks && (c.named != stamp.Vector{} || !g.isDecidedElsewhere(c.Op)),
		Fresh: c.Plain && c.decidedIn == g.home && len(c.Keys) <= max(c.declared, 1), Date: c.date(), Watch: c.Watch,
		Unnamed: c.lacksID(), MaxReply: c.maxReply(), Retimes: c.Kind == Expire, AnyKey: c.AnyKey,
	}
	if c.parts[0].end = 1; c.Kind == Decide {
		args.Decision.Looked = slices.Clone(c.Keys[c.declared:]) // a replica of this node may keep it
	}
	if !c.lacksID() && !c.FixedVersion {
		args.Decision.Wanted, args.Decision.AfterPause = max(c.versionByID().Time, args.Resent), g.waitedInPause(c.Op)
	}
	g.startRound(c.Op, wire.Write)
}

// date returns when the decision counts as made, or zero to leave that to its home. A client's ID may be of any age.
func (c *decide) date() stamp.Version {
	if c.FixedVersion {
		return stamp.Version{Time: c.ID.Time, Rand: c.ID.Rand &^ mvcc.ContentMask} // below every set of its step
	}
	if c.lacksID() {
		return c.version
	}
	return stamp.Version{}
}

// checkHome refuses at once a call that would wait in vain for its key's home.
func (g *Gateway) checkHome(r stamp.Region) error {
	switch region := g.env.Map.Regions[r]; {
	case r == g.home:
	case region.Gone():
		return g.halted(r)
	case !g.env.Map.Live(r) || region.Closed || g.listen(r) == nodeview.Unheard:
		return fmt.Errorf("%w the key is homed in region %s, which this region does not hear from; nothing was done", ErrTryAgain, g.regionName(r))
	case g.far.ops >= maxInFlight/4:
		return errFarBusy
	}
	return nil
}

func (g *Gateway) halted(r stamp.Region) error {
	if g.env.Scopes.HaltedByImport() {
		return fmt.Errorf("%w an import has halted decisions; %w", ErrTryAgain, ErrHalted)
	}
	return fmt.Errorf("%w region %s may have lost decisions of this key's shard; %w", ErrTryAgain, g.regionName(r), ErrHalted)
}
