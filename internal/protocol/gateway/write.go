package gateway

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// write is what the commands share that give keys a version. It takes the rounds that must come
// first, if any, and then fixes that version. Its methods report true once the command is to write.
type write struct {
	dated
	// sentNow is Token.Now as the client sent it, and so the same in every copy.
	sentNow stamp.Time
	// digest tells apart the writes of one ID, by what they write besides Value.
	digest uint64
	// ttlFrom is when the TTL of a write without an ID begins.
	ttlFrom stamp.Time
	// tooLateAt, unless zero, is when a write with an ID is refused, since a TTL has ended.
	tooLateAt stamp.Time
	// mustYield says that a delete is to yield once it has read its key.
	mustYield bool
	// verdict is its answer once it has been logged.
	verdict error
}

func (w *write) check(*Gateway) error {
	w.sentNow, w.writeBytes, w.readsToo = w.Token.Now, len(w.Value), w.Plain && w.deletes()
	return nil
}

func (w *write) admit(g *Gateway) (final bool, err error) {
	return g.admitWrite(w, ifLarge(w.writeBytes))
}

// enter gives the write its version, if no round can change that.
func (w *write) enter(g *Gateway) {
	if w.SideBySide {
		g.chooseVersion(&w.dated) // now, since their rounds may end in any order
		return
	}
	w.version = w.versionByID()
	w.joinLine()
}

// begin is for the command's start.
func (w *write) begin(g *Gateway) (ready bool) {
	w.enter(g)
	var read [][]byte
	if w.readsToo = w.Plain && w.deletes() || w.readsVersions(); w.readsToo {
		read, w.readsToo = w.Keys, !w.yielded
	}
	switch {
	case !g.plan(w.Op, read):
	case g.needsGuard(w.Op) || w.yielded || w.Plain && !w.deletes():
		w.peekBlind(g)
	case w.readsVersions():
		g.readVersions(w.Op)
	case w.Plain:
		g.startRound(w.Op, wire.Peek)
	default:
		return g.fixVersion(w)
	}
	return false
}

// looked is for its next, after any round but a write.
func (w *write) looked(g *Gateway) (ready bool) {
	if !w.goesOn(g) {
		return false
	}
	if w.readsVersions() && w.request.Verb != wire.Peek {
		return g.fixVersion(w)
	}
	if w.yielded {
		g.endYield(w)
	}
	if w.readsToo {
		w.Token.Saw(&w.past, w.now)
	}
	switch {
	case w.mustYield && !w.yielded:
		w.forgetCommits()
		g.yield(w)
	case w.readsVersions():
		g.startSnapshot(&w.look)
	default:
		return g.fixVersion(w)
	}
	return false
}

// acknowledge ends a write of one key, which its replica has confirmed.
func (w *write) acknowledge(g *Gateway) {
	t, req := &w.Token, &w.request
	t.Now = max(t.Now, req.Write.Record.Version.Time, req.Write.Retiming.Time)
	if w.wrote.Safe != 0 {
		w.wrote.Tag = token.TagOf(keyspace.Hash(w.Keys[0]))
		t.Wrote(w.wrote)
	}
	g.finish(w.Op, w.verdict)
}

// versionByID returns the version of a write with an ID, and zero for any other. It depends
// only on what the client sent.
func (w *write) versionByID() stamp.Version {
	switch {
	case w.ID == stamp.Version{}:
		return stamp.Version{}
	case w.FixedVersion:
		return w.messageVersion()
	}
	version := w.versionAbove(w.sentNow)
	version.Rand += w.digest
	return version
}

// versionAbove returns the Op's ID, raised above the time of the token that came with it.
func (op *Op) versionAbove(sentNow stamp.Time) stamp.Version {
	return stamp.Version{Time: max(op.ID.Time, sentNow+token.AboveToken), Rand: op.ID.Rand}
}

// fixVersion readies a write's first copy, or ends the Op and reports false. One without an ID gets its version now.
func (g *Gateway) fixVersion(w *write) bool {
	if g.pauses.overtook(w.Op) {
		g.counts.Refusals++
		g.finish(w.Op, errPaused)
		return false
	}
	version := w.version
	if w.ID == (stamp.Version{}) {
		g.chooseVersion(&w.dated)
		version, w.ttlFrom = w.version, max(w.version.Time, g.env.Now)
		w.sentNow = max(w.sentNow, min(w.Token.Now, g.env.Present()))
	} else if err := g.checkAge("ID", w.ID.Time); err != nil {
		g.finish(w.Op, err)
		return false
	} else if w.tooLateAt != 0 && w.tooLateAt <= g.beforeWait(w.Op) {
		g.finish(w.Op, g.expiredID())
		return false
	}
	if g.precedesUnheardEra(&w.Token, version.Time) {
		g.finish(w.Op, g.badID("ID or ticket is too old"))
		return false
	}
	if w.readsVersions() && g.settleByVersions(w) {
		return false
	}
	w.prepareToWrite()
	w.request.Write.Resent, w.request.Write.Until = g.resentAt(w.Op), w.Due
	if w.sentNow > version.Time {
		w.request.Write.Above = w.sentNow // see awaitsClock
	}
	// Time spent held, or in a plain write's first round, is not the replicas' to lose.
	w.deadline = max(w.deadline, g.env.Mono+g.writeWait(w.Op))
	if g.countsInHome(w.Op) {
		g.countInHome(w)
	}
	return true
}

// prepareToWrite leaves the rounds of reading behind.
func (w *write) prepareToWrite() {
	w.forgetCommits()
	w.request.Cut = w.Token.Past()
}

// beforeWait returns the time by which a write's TTL is judged. Its wait for its past is no fault of its ID.
func (g *Gateway) beforeWait(op *Op) stamp.Time { return g.env.Now - op.TokenWait }

func (g *Gateway) expiredID() error {
	return g.badID("ID is so old that the write has already expired")
}

// ttlSpent returns how much of a TTL has passed by the write's version, since it counts from the ID.
// With none it counts from when the version was chosen, so this may be negative.
func (w *write) ttlSpent(version stamp.Version) stamp.Time {
	return version.Time - cmp.Or(w.ID.Time, w.ttlFrom)
}

func (g *Gateway) checkAge(what string, at stamp.Time) error {
	switch {
	case at > g.env.Now+idLead:
		return g.badID(what + " is from the future")
	case at < g.env.Now-g.env.Tuning.Grace:
		return g.badID(what + " is too old")
	}
	return nil
}

func (g *Gateway) badID(reason string) error {
	return fmt.Errorf("%w the %s; server time %d", ErrBadID, reason, g.env.Now)
}

// precedesUnheardEra reports whether a version is older than the loss that began its
// session's era, of which this node has yet to hear. The loss may hide the write from its
// own session, and replicas are told only of eras that the node knows.
func (g *Gateway) precedesUnheardEra(t *token.Token, version stamp.Time) bool {
	return t.Era > g.env.Era && version < t.Era && t.Era <= g.env.Now
}

// deletes reports whether the Op deletes a key.
func (op *Op) deletes() bool {
	return op.is(erases) || slices.ContainsFunc(op.Changes, func(ch Change) bool { return ch.Delete })
}
