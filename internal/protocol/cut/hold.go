package cut

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// maxSilence is how long one region's writes may go on coming while another's cut stands still
// altogether, before that one counts as out.
const maxSilence = 400 * stamp.Millisecond

// abroad is what an aggregator knows of another region.
type abroad struct {
	// cut is that region's own. When it last rose, each region's flow had run for roseAt.
	cut, roseAt stamp.Vector
	flow        flow
	// hold is how far its floor may go. It last told that when Aggregator.listened was toldAt.
	hold   stamp.Vector
	toldAt stamp.Time
	// toldSince is for how long it has gone on telling that since each region last did.
	toldSince stamp.Vector
}

// flow is a clock that runs only while a region's writes come in. Silence is measured by it,
// since an aggregator that hears nobody may be the one that is cut off. It follows that the floor
// for a dead region stays where it is, whatever else fails.
type flow struct {
	ran stamp.Time
	// reach is the region's entry of our cut, which last rose when Aggregator.listened was roseAt.
	reach, roseAt stamp.Time
}

// run takes the region's entries of the cut and the hold. With no hold at all, as after a restart
// of every node, the clock runs in any case: sessions here could otherwise never write again.
func (f *flow) run(cut, hold, listened stamp.Time) {
	if cut > f.reach || cut != 0 && hold == 0 {
		f.ran += min(listened-f.roseAt, maxStep)
		f.reach, f.roseAt = cut, listened
	}
}

// HearAbroad takes the cut of another region.
func (a *Aggregator) HearAbroad(r stamp.Region, cut *stamp.Vector) {
	if known := &a.abroad[r]; !known.cut.Covers(cut) {
		known.cut.Merge(cut)
		a.risen |= 1 << r
		a.HearOf(1 << r)
	}
}

// Receipts returns how far each other region has said that it has this one's writes.
func (a *Aggregator) Receipts(home stamp.Region) (receipts stamp.Vector) {
	for q := range a.abroad {
		receipts[q] = a.abroad[q].cut[home]
	}
	return receipts
}

// HearReceipts takes region r's Receipts. So a region is not out just because this one is cut from it.
func (a *Aggregator) HearReceipts(r stamp.Region, receipts *stamp.Vector) {
	for q, held := range receipts {
		var cut stamp.Vector
		cut[r] = held
		a.HearAbroad(stamp.Region(q), &cut)
	}
}

// HearHold takes region r's hold, which comes with each cut that r itself tells.
func (a *Aggregator) HearHold(r stamp.Region, hold *stamp.Vector) {
	known := &a.abroad[r]
	known.hold.Merge(hold)
	for q := range a.abroad {
		known.toldSince[q] += min(a.listened-known.toldAt, maxStep)
		a.abroad[q].toldSince[r] = 0
	}
	known.toldAt = a.listened
}

// TakeRisen returns a bit for each region whose cut HearAbroad has seen rise since the last call.
func (a *Aggregator) TakeRisen() (regions uint8) {
	regions, a.risen = a.risen, 0
	return regions
}

// HearOf takes word that some regions' cuts have risen. They are not out while any aggregator hears them.
func (a *Aggregator) HearOf(regions uint8) {
	for q := range a.abroad {
		if regions&(1<<q) == 0 {
			continue
		}
		for r := range a.abroad {
			a.abroad[q].roseAt[r] = a.abroad[r].flow.ran
		}
	}
}

// Hold returns how far the floor may follow the cut, in a region outside some sets, given that
// cut and the hold so far. For each region of a set, it is as far as the others have come.
// Like the cut, it never stops inside a gap.
//
// They are waited for however far behind they are, but not if they are out: this region would
// then stall with them. Nor are they if the wait is long, and a node here has no room for more
// writes that wait. A retired region's final time rests on the floor, so that waits in any case.
func (a *Aggregator) Hold(ours *wire.Cut, outside []topology.RegionSet, live, retired uint8) stamp.Vector {
	hold := ours.Cut
	for r := range stamp.Region(stamp.MaxRegions) {
		a.abroad[r].flow.run(ours.Cut[r], ours.Hold[r], a.listened)
		for _, set := range outside {
			others := uint8(set) & live &^ (1 << r)
			held, out := a.heldBy(others, r)
			overflows := a.listened < a.overflowsTill && ours.Cut[r] > max(held, ours.Hold[r])+maxSilence
			if set.Has(r) && others != 0 && (!out && !overflows || retired&(1<<r) != 0) {
				hold[r] = min(hold[r], max(held, a.stepped[r], a.shownOutside(set, others, r)))
			}
		}
	}
	return hold
}

// heldBy returns how far each of some regions has r's writes, but for those that are out. The best
// of them could pass the rest on, but may be lost with r. If all are out, it returns the best.
func (a *Aggregator) heldBy(regions uint8, r stamp.Region) (held stamp.Time, allOut bool) {
	least, best, allOut := stamp.Never, stamp.Time(0), true
	for q := range a.abroad {
		known := &a.abroad[q]
		if regions&(1<<q) == 0 {
			continue
		}
		best, allOut = max(best, known.cut[r]), allOut && a.silentBeside(known, 1<<r)
		if !a.silentBeside(known, regions&^(1<<q)|1<<r) { // r may have died with it
			least = min(least, known.cut[r])
		}
	}
	return min(least, best), allOut
}

// silentBeside reports whether a region has long been silent while the writes of one of some others came in.
func (a *Aggregator) silentBeside(known *abroad, others uint8) bool {
	for p := range a.abroad {
		if others&(1<<p) != 0 && a.abroad[p].flow.ran-known.roseAt[p] > maxSilence {
			return true
		}
	}
	return false
}

// shownOutside returns how far the other regions outside a set show r's writes. Their sessions
// have that time, and could not write here if the floors stopped at different ones.
//
// But one of them may have let go behind a partition. So none is followed past what one of the
// set's others still says that it has, since that region could then show nothing of this one's.
func (a *Aggregator) shownOutside(set topology.RegionSet, others uint8, r stamp.Region) (shown stamp.Time) {
	for o := range a.abroad {
		if set.Has(stamp.Region(o)) {
			continue
		}
		hold := a.abroad[o].hold[r]
		for q, silence := range &a.abroad[o].toldSince {
			if others&(1<<q) != 0 && silence <= maxSilence {
				hold = min(hold, a.abroad[q].cut[r])
			}
		}
		shown = max(shown, hold)
	}
	return shown
}
