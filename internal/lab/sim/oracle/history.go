// Package oracle judges reads against the true causal past. It sees only what
// clients sent and got, and never looks inside a token.
//
// It does not know the writes' versions. It collects what must be true of
// their order: a write beats its causal past, a later ID beats a much earlier
// one, and what a read returns beats all else that the read had to reflect.
// A read is wrong when no order of the key's writes can explain it.
package oracle

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Past is all that a session, or a write, causally follows.
type Past struct {
	Writes Set
	// Gone holds values that were seen to be deleted or expired.
	Gone Set
	// GoneSinceRestore holds those that a read saw gone after backups were put back.
	GoneSinceRestore Set
	// Filled holds fills that were made. They may have lost, but their revisions and rows count.
	Filled Set
	// Retimed holds the changes of TTL that were made.
	Retimed Set
	// Outlived holds those of them that a miss of their key followed.
	Outlived Set
	// Regions has a bit for each region that may have contributed.
	Regions uint8
}

// Merge makes p the join of p and o.
func (p *Past) Merge(o *Past) {
	p.Writes, p.Gone, p.Regions = p.Writes.Or(o.Writes), p.Gone.Or(o.Gone), p.Regions|o.Regions
	p.Filled, p.Retimed = p.Filled.Or(o.Filled), p.Retimed.Or(o.Retimed)
	p.GoneSinceRestore, p.Outlived = p.GoneSinceRestore.Or(o.GoneSinceRestore), p.Outlived.Or(o.Outlived)
}

// Write is one write, however often it is sent.
type Write struct {
	Key    int
	Delete bool
	TTL    stamp.Time
	// Fill is the miss that a fill answers, and nil for any other write.
	Fill *Moment
	// Revision is that of its row, or zero.
	Revision uint64
	Past     Past
	// OfMessage says that it may lose to its Past, unless it is acknowledged.
	OfMessage bool
	// Earliest and Latest bound the time of its version.
	Earliest, Latest stamp.Time

	number int
	beats  Set // the writes known to have a lower version
}

// Moment is a point in a history.
type Moment struct {
	// Writes is how many writes had been issued.
	Writes int
	// Clock is at least every clock and ID in the cluster.
	Clock stamp.Time
	// Unheard, for a miss, holds writes that cannot have reached its region yet.
	Unheard Set
	// Uncovered, for a miss, holds the fills that had been issued, and whose stamps its cut did not cover.
	Uncovered Set
	// Hidden holds writes that a shard may hide, having lost others. A miss may have seen those.
	Hidden Set
	// Retimed, for a read, holds the changes of TTL that it must reflect.
	Retimed Set
}

// History is all the writes of one run, and what is known of their order.
type History struct {
	Writes    []*Write
	Retimings []*Retiming
	// Evicting says that any replica may drop any value. A miss then still hides
	// older values for good, but not the one that was dropped.
	Evicting bool
	// Forgotten, if set, reports whether a write has been there for longer than a revision is remembered.
	Forgotten func(n int) bool
	// A fill has no fixed place in the order: any write that its miss did not
	// see cancels it. So each key's fills are kept apart from its other writes.
	ordered, fills []Set
	misses         []miss
}

// New returns an empty history of so many keys.
func New(keys int) *History {
	return &History{ordered: make([]Set, keys), fills: make([]Set, keys)}
}

// Issue records a write before it is first sent, and returns its number. It
// must beat its causal past and the writes in mustBeat.
func (h *History) Issue(w *Write, mustBeat Set) int {
	n := len(h.Writes)
	w.number, h.Writes = n, append(h.Writes, w)
	if w.Fill != nil {
		h.fills[w.Key].Add(n)
		return n
	}
	if !w.OfMessage {
		mustBeat = mustBeat.Or(w.Past.Writes)
	}
	for i := range h.ordered[w.Key].All() {
		if other := h.Writes[i]; mustBeat.Has(i) || other.Latest < w.Earliest {
			w.beats = w.beats.Or(other.beats)
			w.beats.Add(i)
		}
	}
	h.ordered[w.Key].Add(n)
	return n
}

// Acknowledge records that write n beats its past, but for writes that may be destroyed.
func (h *History) Acknowledge(n int, excused Set) error {
	if w := h.Writes[n]; w.OfMessage {
		return h.order(n, w.Past.Writes.And(h.ordered[w.Key]).Without(excused))
	}
	return nil
}

// Follow adds write n and its past to p.
func (h *History) Follow(p *Past, n int) {
	p.Merge(&h.Writes[n].Past)
	p.Writes.Add(n)
}

// order records that write n beats the others in losers.
func (h *History) order(n int, losers Set) error {
	w := h.Writes[n]
	var below Set
	for i := range losers.Without(w.beats).All() {
		if i == n {
			continue
		}
		if h.beats(i, n) {
			return fmt.Errorf("stale: got w%d, but had to reflect w%d, which beats it", n, i)
		}
		below = below.Or(h.Writes[i].beats)
		below.Add(i)
	}
	if below == (Set{}) {
		return nil
	}
	for i := range h.ordered[w.Key].All() {
		if other := h.Writes[i]; i == n || other.beats.Has(n) {
			other.beats = other.beats.Or(below)
		}
	}
	return nil
}

// beats reports whether write a is known to have a higher version than b.
func (h *History) beats(a, b int) bool {
	return h.Writes[a].beats.Has(b) || h.Writes[b].Latest < h.Writes[a].Earliest
}
