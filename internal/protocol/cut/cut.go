// Package cut computes the regional cut: for each other region, a time up to
// which two replicas of every shard that serves hold its writes. One is enough beside
// a crashed replica and one that yields; see replica/yield.go.
//
// The cut is advice. Replicas show other regions' writes only up to it, so that a
// session does not pick up a dependency that another shard cannot cover yet.
package cut

import (
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const (
	// outAfter is how long a group may go unreported before it counts as out. A
	// replica that is as far behind the cut does not serve, either.
	outAfter = stamp.Second
	// maxStep is the most that the wait for one report counts for. An aggregator that
	// was paused or cut off must not take everyone else for silent.
	maxStep = 100 * stamp.Millisecond
	// DeafAfter is how long an aggregator that hears no neighbour is given its own node's reports.
	DeafAfter = outAfter / 4
	// lately is how old a report may be for Heard. Another aggregator takes it to be
	// hearsayAge old, which is more, so that it does not pass the word back.
	lately     = outAfter * 2 / 5
	hearsayAge = outAfter / 2
	// foundingTakes is how long a new region's groups may take to start, with nothing wrong.
	foundingTakes = 5 * outAfter
)

// Aggregator gathers the shards' reports. A shard not yet heard counts as zero.
type Aggregator struct {
	shards  []shard
	gap     wire.Gap
	outages outages
	// stepped is the end of the gaps that the cut has stepped over.
	stepped stamp.Vector
	// listened is for how long reports have been coming, and lastAt is the
	// monotonic time of the latest.
	listened, lastAt stamp.Time
	// overflowsTill is the value of listened up to which some node counts as overflowing.
	overflowsTill stamp.Time
	abroad        [stamp.MaxRegions]abroad
	// risen is what TakeRisen will return.
	risen uint8
}

// shard is what was last reported of one group.
type shard struct {
	reach   stamp.Vector
	starved uint8
	// heard is the value of Aggregator.listened at the time, and keptUp its value
	// when the group was last near the cut for each region.
	heard  stamp.Time
	keptUp stamp.Vector
}

// NewAggregator returns an Aggregator for a cluster of so many shards.
func NewAggregator(shards int) *Aggregator {
	return &Aggregator{shards: make([]shard, shards)}
}

// Add takes a node's report, which came at a monotonic time.
func (a *Aggregator) Add(m *wire.Reach, mono stamp.Time) {
	a.listened += min(mono-a.lastAt, maxStep)
	a.lastAt = mono
	if m.Overflowing {
		a.overflowsTill = a.listened + outAfter
	}
	for _, i := range m.Shards {
		if int(i) < len(a.shards) {
			s := &a.shards[i]
			s.reach.Merge(&m.Watermark)
			s.starved, s.heard = m.Starved, a.listened
		}
	}
	a.HeardElsewhere(m.Heard)
	a.gap.Merge(&m.Gap)
	a.outages.add(&m.Refused, a.listened)
}

// Heard returns, as of a monotonic time, which groups have lately been reported. Groups share
// the bits in turn, and a bit is set only if that holds for all that have it.
func (a *Aggregator) Heard(mono stamp.Time) uint64 {
	var all, silent uint64
	since := max(a.listened+mono-a.lastAt-lately, 0)
	for i := range a.shards {
		if all |= bitOf(i); a.shards[i].heard <= since {
			silent |= bitOf(i)
		}
	}
	return all &^ silent
}

func bitOf(shard int) uint64 { return 1 << (shard % 64) }

// HeardElsewhere takes another aggregator's word of what it has Heard. Such a group, if it is
// silent here, is then neither out nor left behind, and the cut is left to that one.
func (a *Aggregator) HeardElsewhere(groups uint64) {
	at := a.listened - hearsayAge
	for i := 0; groups != 0 && i < len(a.shards); i++ {
		if s := &a.shards[i]; s.heard < at && groups&bitOf(i) != 0 {
			s.heard = at
			for r := range s.keptUp {
				s.keptUp[r] = a.listened
			}
		}
	}
}

// AwaitFounders takes word that the region is new. Its groups are not out just because they have yet to start.
func (a *Aggregator) AwaitFounders() {
	if a.listened < foundingTakes {
		a.HeardElsewhere(math.MaxUint64)
	}
}

// slowest returns, for each region, how far the slowest group has come.
//
// It leaves out a group that serves nobody, so that only its keys suffer: one that
// is silent, or that the last cut has left behind. While a node overflows, it also
// leaves out a group that is starved of a region's writes, which then stops serving.
// But it does so only where the other groups are up to date. In a partition all
// stand still, and to pass one would make sessions wait there until it healed. Nor
// does it for a retired region, whose history would then end past what that group holds.
func (a *Aggregator) slowest(retired uint8, last *stamp.Vector, now stamp.Time) stamp.Vector {
	all := a.shards[0].reach
	var rest stamp.Vector
	for r := range rest {
		rest[r] = stamp.Never
	}
	overflowing := a.listened < a.overflowsTill
	for i := range a.shards {
		s := &a.shards[i]
		all.Limit(&s.reach)
		if a.listened-s.heard > outAfter {
			continue
		}
		for r, reach := range &s.reach {
			starved := overflowing && s.starved&(1<<r) != 0
			if reach+outAfter >= last[r] {
				s.keptUp[r] = a.listened
			}
			// A new aggregator's first reports of a group may understate it.
			leftBehind := a.listened-s.keptUp[r] > outAfter
			if reach < rest[r] && !leftBehind && !starved {
				rest[r] = reach
			}
		}
	}
	for r, reach := range rest {
		if reach != stamp.Never && reach > now-outAfter && retired&(1<<r) == 0 {
			all[r] = reach
		}
	}
	return all
}

// Cut returns the cut, as seen from region home at cluster time now. Last is the
// highest cut that is in use. Entries of regions in the sealed mask no longer rise,
// so nothing waits for them.
//
// The cut never stops inside a gap. A session there would be lifted to the
// gap's end by one shard, and then wait at the others.
func (a *Aggregator) Cut(home stamp.Region, retired, sealed uint8, last *stamp.Vector, now stamp.Time) stamp.Vector {
	cut := a.slowest(retired, last, now)
	cut[home] = 0
	a.outages.stopBefore(&cut)
	for r := range topology.RegionsIn(sealed | 1<<home) {
		a.gap.EndBy(r, 0)
	}
	a.stopBeforeGap(&cut, last)
	for r := range stamp.Region(stamp.MaxRegions) {
		if cut.Covers(&a.gap.Ends[r]) {
			a.stepped.Merge(&a.gap.Ends[r])
			a.gap.Drop(r)
		}
	}
	return cut
}

// stopBeforeGap takes cut back to the start of each region's part of the gap whose end it does not
// cover, or to last if that is later. It may then fall short of another part's end.
func (a *Aggregator) stopBeforeGap(cut, last *stamp.Vector) {
	for again := true; again; {
		again = false
		for r, low := range &a.gap.Low {
			if stop := max(low, last[r]); low != 0 && cut[r] > stop && !cut.Covers(&a.gap.Ends[r]) {
				cut[r], again = stop, true
			}
		}
	}
}
