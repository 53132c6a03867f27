package sim

import (
	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// heard is, for each region, how many writes had been issued when the newest
// message that has reached it from another region was sent.
type heard [stamp.MaxRegions]int

func (w *world) noteHeard(from, to *machine, writes int) {
	if from.region != to.region {
		w.heard[to.region] = max(w.heard[to.region], writes)
	}
}

// missAt returns the moment of a read's miss, with the writes that no word of can
// have reached its region yet, and the fills that its cut leaves out.
func (w *world) missAt(read *call, miss *mvcc.Miss) oracle.Moment {
	moment, m := w.moment(), read.m
	moment.Uncovered = w.uncovered(read, miss)
	if read.op.Far {
		return moment
	}
	for _, wr := range w.writes[w.heard[m.region]:] {
		if wr.visited&(1<<m.region) == 0 {
			moment.Unheard.Add(wr.number)
		}
	}
	return moment
}

// uncovered returns the fills that are not logged yet, or have a copy beyond a miss's cut.
func (w *world) uncovered(read *call, miss *mvcc.Miss) (fills oracle.Set) {
	cut := read.op.Token.Cut // a recent write of another key does not raise it
	for r := range cut {
		cut[r] = max(cut[r], miss.Through)
	}
	for n, wr := range w.writes {
		if stamps, logged := w.custody.filled[n]; wr.Fill != nil && (!logged || !cut.Covers(&stamps)) {
			fills.Add(n)
		}
	}
	return fills
}
