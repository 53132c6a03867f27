package sim

import (
	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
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
// have reached its region yet.
func (w *world) missAt(read *call) oracle.Moment {
	moment, m := w.moment(), read.m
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
