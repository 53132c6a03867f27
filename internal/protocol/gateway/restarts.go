package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// How the gateway judges a token by the restarts that it names; see recovery.Restarts.

var errOtherHistory = fmt.Errorf("%w the token is of a history that this server has not heard of", ErrTryAgain)

// checkHistory refuses a token with times that no known node can have given it.
func (g *Gateway) checkHistory(t *token.Token) error {
	if t.Restart == g.env.Restart && t.Before == (stamp.Vector{}) {
		return nil
	}
	// A shard's loss may have taken the record of its times. The replicas answer for that.
	if t.Era != g.env.Era && g.env.Era > max(t.Previous, g.env.Scopes.Era()) && !g.refutedBeforeLoss(t) {
		return nil
	}
	known, past := g.ledger.Restarts.Restarts, t.Past()
	// Without a record of its restart, a token of a history that a backup lacks would look the same.
	if known.Forgot(t.Restart) && past.Max() != 0 && g.env.Now-t.Now > forgottenAfter && !g.ledger.Restarts.GaveLongAgo(t.Restart, past.Max()) {
		return lostInOldRestart(t)
	}
	if known.Gave(t.Restart, past.Max()) && known.Gave(t.Previous, t.Before.Max()) {
		return nil
	}
	// The only record died with a retired region, or a restore has taken it.
	if g.env.AllHaveSpoken(max(g.env.Restart, t.Restart, past.Max())) {
		return lostInRestore(t)
	}
	return errOtherHistory
}

// refutedBeforeLoss reports whether no node gave a token its times, though they lie before a restart
// that came well ahead of the loss's own. Replicas that began again have forgotten that outage.
func (g *Gateway) refutedBeforeLoss(t *token.Token) bool {
	known, past := g.ledger.Restarts.Restarts, t.Past()
	untilLoss := known[:known.After(g.env.Era)]
	// One start may get several names, moments apart.
	earlier := known[:known.After(untilLoss.Last()-stamp.Second)].Last()
	refuted := func(restart, at stamp.Time) bool { return at < earlier && !known.Gave(restart, at) }
	return refuted(t.Restart, past.Max()) || refuted(t.Previous, t.Before.Max())
}

// crossRestart tells a token of the latest restart, and returns the earlier times
// that replicas should judge it by.
func (g *Gateway) crossRestart(t *token.Token) (before stamp.Vector) {
	before = t.Before
	t.Cross(g.env.Restart)
	if t.Before[g.home] == 0 {
		return before
	}
	// A shard that had yet to hear of a restart may have replaced a time of the outage
	// with a later one. The token then counts as having the outage's last.
	known := g.ledger.Restarts.Restarts
	if i := known.After(t.Previous); i < len(known) {
		if end := known[i].Name; t.Before[g.home] > end && g.ledger.Uptime.Has(end) {
			before[g.home] = end
		}
	}
	return before
}
