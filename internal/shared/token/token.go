// Package token is the causal token that a task carries between servers.
//
// Invariant: every write in a token's causal past is either listed among its
// recent writes, or has safe <= Cut[origin] and deps <= Cut.
package token

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// MaxRecent bounds the list of recent writes, so that a token of six regions
// fits in 128 bytes whatever its times are.
const MaxRecent = 5

// MixedEras is an Era that no cluster is ever in.
const MixedEras stamp.Time = 1

// NoEra is the Era of a session that no server has answered, whose client has given up a write. It has
// no past, so like a new session it takes the Era of whatever it meets first.
const NoEra stamp.Time = 2

// Token summarises a causal past. The zero Token is a new session.
type Token struct {
	// Cluster identifies the cluster that issued the token; zero in a new one.
	Cluster uint32
	// Era names the cluster's latest loss of data when the session began. It is
	// zero if there had been none, and MixedEras if merged sessions differ.
	Era stamp.Time
	// Now is at least every version and stamp that the token has met.
	Now stamp.Time
	// Cut is the time up to which each region's writes must be reflected.
	Cut stamp.Vector
	// Visited has a bit for each region that the session has used.
	Visited uint8
	// Values says that the session may have written or read a value that only the cache has, and
	// not just rows of a database. The database then cannot answer in the cache's place.
	Values bool
	// Labelled asks for a text that shows whether it has Values; see label.go.
	Labelled bool
	// Restart names the latest start of a group from its disks alone that the token has
	// heard of. Before has the times that it had until then, and Previous the restart
	// that it named; see Cross.
	Restart, Previous stamp.Time
	Before            stamp.Vector
	Bypass            Bypass
	Unanswered        Unanswered

	// recent lists the session's latest writes that Cut does not cover yet,
	// oldest first. It lets a session read other keys right after a write
	// without waiting for that write's time to close.
	recent  [MaxRecent]Write
	nRecent int
}

// Write is one of a session's latest writes.
type Write struct {
	Safe   stamp.Time
	Tag    uint16 // see TagOf
	Region stamp.Region
	// Replica is the one whose log has the write.
	Replica uint8
}

const tagBits = 11

// TagOf shortens a key's hash for the list of recent writes. Keys that collide
// cost a needless wait, never a wrong answer.
func TagOf(hash uint64) uint16 { return uint16(hash >> (64 - tagBits)) }

// Recent returns the writes that Cut does not cover yet, oldest first.
func (t *Token) Recent() []Write { return t.recent[:t.nRecent] }

// Wrote adds an acknowledged write to the causal past.
func (t *Token) Wrote(w Write) {
	t.Now = max(t.Now, w.Safe)
	if n := t.nRecent; n < MaxRecent && (n == 0 || t.recent[n-1].Safe < w.Safe) {
		t.recent[n], t.nRecent = w, n+1
	} else {
		t.adopt([]Write{w})
	}
}

// Saw raises the token by what a read depended on.
func (t *Token) Saw(past *stamp.Vector, now stamp.Time) {
	t.Cut.Merge(past)
	t.Now = max(t.Now, now, past.Max())
}

// Merge makes t the join of t and o. They must be of one cluster, or new.
func (t *Token) Merge(o *Token) {
	if t.Cluster == 0 || t.Era == NoEra && o.Cluster != 0 {
		t.Cluster, t.Era = o.Cluster, o.Era
	} else if o.Cluster != 0 && o.Era != t.Era && o.Era != NoEra {
		t.Era = MixedEras
	}
	t.Visited |= o.Visited
	t.Values, t.Labelled = t.Values || o.Values, t.Labelled || o.Labelled
	t.Unanswered.merge(o.Unanswered)
	t.Bypass.merge(o.Bypass)
	t.mergeBefore(o)
	t.Saw(&o.Cut, o.Now)
	if o.nRecent > 0 {
		t.adopt(o.Recent())
	}
}

// Past returns a vector that covers the whole causal past, recent writes
// included. It is what a new write depends on.
func (t *Token) Past() stamp.Vector {
	past := t.Cut
	for _, w := range t.Recent() {
		past.Raise(w.Region, w.Safe)
	}
	return past
}

// Lists reports whether the key with this hash may be among the recent writes.
func (t *Token) Lists(hash uint64) bool {
	for _, w := range t.Recent() {
		if w.Tag == TagOf(hash) {
			return true
		}
	}
	return false
}

// FoldKey moves any recent write of the key with this hash into Cut, so that a
// read of the key reflects it. It returns that write if there was just one.
func (t *Token) FoldKey(hash uint64) (only Write, ok bool) {
	tag, matches, end := TagOf(hash), 0, 0
	for i, w := range t.Recent() {
		if w.Tag == tag {
			only, matches, end = w, matches+1, i+1
		}
	}
	t.fold(end)
	return only, matches == 1
}

// FoldPassed moves into Cut the oldest recent writes that floor or Cut has
// passed: every shard covers those, so nobody will wait for them.
func (t *Token) FoldPassed(floor *stamp.Vector) {
	n := 0
	for _, w := range t.Recent() {
		if w.Safe > max(floor[w.Region], t.Cut[w.Region]) {
			break
		}
		n++
	}
	t.fold(n)
}

// FoldForeign moves the recent writes of other regions than home into Cut, so that any
// read waits for them.
func (t *Token) FoldForeign(home stamp.Region) {
	end := 0
	for i, w := range t.Recent() {
		if w.Region != home {
			end = i + 1
		}
	}
	t.fold(end)
}

// fold moves the n oldest recent writes into Cut. Folding goes oldest first
// across regions because a write depends on the ones listed before it.
func (t *Token) fold(n int) {
	if n == 0 {
		return
	}
	for _, w := range t.recent[:n] {
		t.Cut.Raise(w.Region, w.Safe)
	}
	t.nRecent = copy(t.recent[:], t.recent[n:t.nRecent])
	clear(t.recent[t.nRecent:])
}

// adopt unites the recent writes with more, and folds what does not fit.
func (t *Token) adopt(more []Write) {
	var buf [2 * MaxRecent]Write
	all := append(append(buf[:0], t.Recent()...), more...)
	slices.SortFunc(all, func(a, b Write) int {
		return cmp.Or(cmp.Compare(a.Safe, b.Safe), cmp.Compare(a.Region, b.Region), cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.Replica, b.Replica))
	})
	all = slices.Compact(all)
	for ; len(all) > MaxRecent; all = all[1:] {
		t.Cut.Raise(all[0].Region, all[0].Safe)
	}
	t.nRecent = copy(t.recent[:], all)
}
