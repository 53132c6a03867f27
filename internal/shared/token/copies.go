package token

import "math/bits"

// A watcher that drops its copy of a key at each event has, at each cursor, copies that hold at that cursor's view.
// They are then right for every session that a read at that view would be right for.

// Vouches reports whether a cursor shows that a copy, whose read gave a token, is the key's state at the cursor.
// The copy of a later state is not, so all that it vouches for are one snapshot.
func (t *Token) Vouches(copied *Token) bool {
	return t.sameHistory(copied) && t.Cut.Covers(&copied.Cut)
}

// Serves reports whether a cursor's view is enough for a session's read of the key with this hash. As at a
// server, the session's latest writes of other keys need not be covered, if they were made in the cursor's region.
func (t *Token) Serves(session *Token, hash uint64) bool {
	if session.Cluster == 0 {
		return *session == Token{Labelled: session.Labelled}
	}
	if !t.sameHistory(session) || !t.Cut.Covers(&session.Cut) {
		return false
	}
	home := bits.TrailingZeros8(t.Visited)
	for _, w := range session.Recent() {
		if w.Safe > t.Cut[w.Region] && (int(w.Region) != home || w.Tag == TagOf(hash)) {
			return false
		}
	}
	return true
}

// sameHistory leaves whatever is rare to the servers.
func (t *Token) sameHistory(o *Token) bool {
	return o.Cluster == t.Cluster && o.Era == t.Era && o.Restart == t.Restart && o.Previous == 0 && o.Before.Max() == 0 &&
		o.Bypass == Bypass{} && o.Unanswered.Count == 0
}

// Join is Merge for the token of a copy that Vouches has passed. It reports whether t has changed.
func (t *Token) Join(copied *Token) bool {
	if t.Cluster != 0 && t.Cut.Covers(&copied.Cut) && t.Now >= copied.Now && (t.Values || !copied.Values) && copied.Visited&^t.Visited == 0 {
		return false
	}
	t.Merge(copied)
	return true
}
