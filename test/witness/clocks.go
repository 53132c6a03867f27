package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
)

const (
	// A moment is judged by the quickest of so many pings on each side of it.
	nearPings = 10
	// Two clocks may wander apart and back by one part in so many, unseen by pings.
	wander = 1000
	// unbounded is further than any time of a run, and can still be added to.
	unbounded micros = math.MaxInt64 / 4
)

// bound says that when one clock read at, another led it by no more than lead.
type bound struct{ at, lead micros }

// bounds are in order of time, and never empty.
type bounds []bound

// at returns the most by which the other clock led at t. It takes the looser of the
// bounds before and after, since one of them holds however the lead rose or fell.
func (bs bounds) at(t micros) micros {
	i := sort.Search(len(bs), func(i int) bool { return bs[i].at > t })
	lead, distance := -unbounded, unbounded
	for _, side := range []bounds{bs[max(0, i-nearPings):i], bs[i:min(len(bs), i+nearPings)]} {
		if len(side) > 0 {
			best := slices.MinFunc(side, func(a, b bound) int { return cmp.Compare(a.lead, b.lead) })
			lead, distance = max(lead, best.lead), min(distance, max(t-best.at, best.at-t))
		}
	}
	return lead + distance/wander
}

// link is the pings from one recorder to another. None arrived before it left, so
// each bounds the receiver's lead, whatever the network did.
type link struct{ bySender, byReceiver bounds }

func newLink(pings []ping) (l link) {
	for _, p := range pings {
		lead := p.Received - p.Sent
		l.bySender, l.byReceiver = append(l.bySender, bound{p.Sent, lead}), append(l.byReceiver, bound{p.Received, lead})
	}
	slices.SortFunc(l.bySender, func(a, b bound) int { return cmp.Compare(a.at, b.at) })
	return l
}

// clocks turns one recorder's times into another's.
type clocks struct {
	links map[[2]int]link // by sender and receiver
	// skew is the most by which the user knows any two clocks to differ.
	skew micros
}

func newClocks(records []*record, skew micros) (clocks, error) {
	c := clocks{map[[2]int]link{}, skew}
	for _, to := range records {
		for _, from := range records {
			if from == to {
				continue
			}
			pings := to.Pings[from.Index]
			if len(pings) == 0 {
				return c, fmt.Errorf("recorder %d never heard from recorder %d, so their clocks cannot be compared: does UDP pass, and did they run together?", to.Index, from.Index)
			}
			for _, p := range pings {
				if p.Sent-p.Received > skew {
					return c, fmt.Errorf("--skew is too small: recorder %d's clock was at least %v ahead of recorder %d's", from.Index, p.Sent-p.Received, to.Index)
				}
			}
			c.links[[2]int{from.Index, to.Index}] = newLink(pings)
		}
	}
	return c, nil
}

// latest is the most that recorder to's clock can have read when from's read t.
func (c clocks) latest(from, to int, t micros) micros {
	if from == to {
		return t
	}
	return t + min(c.skew, c.links[[2]int{from, to}].bySender.at(t))
}

// earliest is the least that it can have read.
func (c clocks) earliest(from, to int, t micros) micros {
	if from == to {
		return t
	}
	return t - min(c.skew, c.links[[2]int{to, from}].byReceiver.at(t))
}

// common returns a span of recorder 0's clock that surely holds one of from's.
func (c clocks) common(from int, s span) span {
	return span{c.earliest(from, 0, s.From), c.latest(from, 0, s.To)}
}

// printClocks says how far each clock was from recorder 0's during the load.
func (r *run) printClocks(out io.Writer) {
	for _, rec := range r.records[1:] {
		var offsets, errs []micros
		for _, c := range rec.calls {
			if c.Kind != readBack {
				s := r.common(rec.Index, span{c.began(), c.began()})
				offsets, errs = append(offsets, c.began()-(s.From+s.To)/2), append(errs, (s.To-s.From)/2)
			}
		}
		if offsets == nil {
			continue
		}
		slices.Sort(offsets)
		slices.Sort(errs)
		fmt.Fprintf(out, "recorder %d's clock led recorder 0's by %v ± %v (medians), and by %v to %v, ± %v at worst\n",
			rec.Index, offsets[len(offsets)/2], errs[len(errs)/2], offsets[0], offsets[len(offsets)-1], errs[len(errs)-1])
	}
}

// whenWallRead returns the first and the last time at which the host's wall clock
// may have read w. They differ if it was set back, and cross if it never did.
// A time at which the recorder was not running counts only for want of another.
func (t trailer) whenWallRead(w micros) (first, last micros) {
	var times, others []micros
	from, ahead := -unbounded, micros(0)
	for _, next := range slices.Concat(t.Steps, []step{{Within: span{unbounded, unbounded}}}) {
		switch at := w - ahead; {
		case at < from || at > next.Within.To:
		case t.Ran.meets(span{at, at}):
			times = append(times, at)
		default:
			others = append(others, at)
		}
		from, ahead = next.Within.From, next.Ahead
	}
	if times == nil {
		times = others
	}
	return slices.Min(append(times, unbounded)), slices.Max(append(times, -unbounded))
}
