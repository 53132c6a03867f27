package usual

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Summary says which tokens need no special care at a node. Its gateway keeps it current.
type Summary struct {
	Env  *nodeview.View
	Home stamp.Region
	// Open says that the node knows the time, and that its region takes calls.
	Open bool
	// Floor is a view that every shard has probably reached.
	Floor stamp.Vector
}

// IDLead is how long before its time a write's ID is good, and so how far an honest token may lead the clock.
const IDLead = 250 * stamp.Millisecond

// Admits reports whether a token is usual, and if so has it visit the region.
//
// Such a token is of the present era and restart, and has met no other. Its times for other
// regions lie within the floor, and the rest within the clock. So it waits for no region, can
// strand no session, and names no retired region's lost writes.
func (s *Summary) Admits(t *token.Token) bool {
	env := s.Env
	if !s.Open || t.Bypass.Keys != 0 || t.Unanswered.Count != 0 || t.Now > env.Now+IDLead {
		return false
	}
	if t.Cluster == 0 && *t == (token.Token{Labelled: t.Labelled}) {
		t.Cluster, t.Era, t.Restart = env.Map.Cluster, env.Era, env.Restart
	} else if t.Cluster != env.Map.Cluster || t.Era != env.Era || t.Restart != env.Restart || t.Previous != 0 || !s.within(t) {
		return false
	}
	t.Visited |= 1 << s.Home
	if len(t.Recent()) > 0 {
		t.FoldPassed(&s.Floor)
		t.FoldForeign(s.Home)
	}
	return true
}

func (s *Summary) within(t *token.Token) bool {
	limit := s.Floor
	limit[s.Home] = s.Env.Present()
	var short, before stamp.Time
	for r := range limit {
		short, before = short|(limit[r]-t.Cut[r]), before|t.Before[r]
	}
	for _, w := range t.Recent() {
		short |= limit[w.Region] - w.Safe
	}
	return short >= 0 && before == 0
}

// view is what a read asks its replicas to look at.
type view struct {
	cut stamp.Vector
	now stamp.Time
}

// viewOfKey returns the view for one key of an admitted token. A key that the session has just
// written needs that write, and the others need not wait for it.
func (s *Summary) viewOfKey(t *token.Token, hash uint64, v *view) (own wire.Own) {
	if t.Lists(hash) {
		alone := *t
		own, t = FoldKey(&alone, hash, s.Home), &alone
	}
	v.cut, v.now = t.Cut, max(t.Cut.Max(), s.Env.Now)
	return own
}

// viewStep makes the views of most snapshots the same for a while, so that they can share asks.
const viewStep = 4 * stamp.Millisecond

// viewOfAll returns the one view of a snapshot, for an admitted token that has folded its keys.
func (s *Summary) viewOfAll(t *token.Token, v *view) {
	v.cut = s.Floor
	v.cut[s.Home] -= v.cut[s.Home] % viewStep
	v.cut.Raise(s.Home, t.Cut[s.Home])
	v.now = max(s.Env.Now, v.cut.Max())
}

// FoldKey is that of a token. It returns the write by which a replica can answer before that time has closed.
func FoldKey(t *token.Token, hash uint64, home stamp.Region) wire.Own {
	before := t.Cut[home]
	if w, only := t.FoldKey(hash); only && w.Region == home {
		return wire.Own{Before: before, Log: w.Replica + 1}
	}
	return wire.Own{}
}

// Until returns the greatest token for which a snapshot holds, as far as this cut, unless a value
// expires first. It reaches past now, since the other parts of a snapshot are read a little
// later, and time alone changes a value only by ending it.
func Until(t *token.Token, cut *stamp.Vector, now stamp.Time) token.Token {
	return token.Token{Cluster: t.Cluster, Era: t.Era, Now: now + nodeview.MaxLead, Cut: *cut}
}

// EndBefore keeps until short of the time at which a value that was shown lapses.
func EndBefore(until *token.Token, expires stamp.Time) {
	if expires != 0 {
		until.Now = min(until.Now, expires-1)
	}
}
