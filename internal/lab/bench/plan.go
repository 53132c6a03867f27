package bench

import (
	"math/bits"
	"math/rand/v2"
)

// A booking's own keys, by slot: its cart, the hold on its fare, and one hold
// for each branch of a fan-out.
const (
	cartSlot = iota
	holdSlot
	firstBranchSlot
	branches = 3
	slots    = firstBranchSlot + branches
)

// action is what a hop does after reading.
type action uint8

const (
	readOnly action = iota
	writeCart
	placeHold // and read it straight back
	releaseHold
	fanOut // every branch reads the hop's keys and places a hold of its own
	writeTrend
)

// hop is one service's work. Fields are exported to travel between generators.
type hop struct {
	Fares    uint8
	Slots    uint8 // the booking's own keys to read, one bit each
	Trend    bool
	Snapshot bool
	Move     bool // the hop is the first in another region
	Then     action
}

func (h hop) ops() (reads, writes int) {
	reads = int(h.Fares) + bits.OnesCount8(h.Slots)
	if h.Trend {
		reads++
	}
	switch h.Then {
	case readOnly:
		return reads, 0
	case placeHold:
		return reads + 1, 1
	case fanOut:
		return reads * branches, branches
	default:
		return reads, 1
	}
}

func percent(rng *rand.Rand, p int) bool { return rng.IntN(100) < p }

// route has room for the hops of any trip.
type route [15]hop

func planBooking(rng *rand.Rand, room *route) []hop {
	hops := room[:8+rng.IntN(8)]
	clear(hops)
	last := len(hops) - 1
	hops[0].Then = writeCart
	hops[1+rng.IntN(3)].Then = placeHold
	if percent(rng, 20) {
		hops[4+rng.IntN(2)].Then = fanOut
	}
	hops[last-1].Then = releaseHold
	if percent(rng, 5) {
		hops[1+rng.IntN(last)].Move = true
	}
	var written, justWritten uint8
	for i := range hops {
		h := &hops[i]
		h.Fares, h.Trend, h.Snapshot = uint8(2+rng.IntN(3)), percent(rng, 15), percent(rng, 20)
		h.Slots = written&(1<<cartSlot) | justWritten
		if i == last || h.Move {
			h.Slots = written
		}
		if h.Then == readOnly && percent(rng, 15) {
			h.Then = writeCart
		}
		justWritten = 0
		switch h.Then {
		case writeCart:
			justWritten = 1 << cartSlot
		case placeHold, releaseHold:
			justWritten = 1 << holdSlot
		case fanOut:
			justWritten = (1<<branches - 1) << firstBranchSlot
		}
		written |= justWritten
	}
	return hops
}

// planShopper never reads a trend and writes one only on its first hop, so the
// trend's value can name the whole of its writer's past in a few marks.
func planShopper(rng *rand.Rand, room *route) []hop {
	hops := room[:1+rng.IntN(3)]
	for i := range hops {
		hops[i] = hop{Fares: uint8(3 + rng.IntN(3)), Snapshot: percent(rng, 20)}
	}
	if percent(rng, 15) {
		hops[0].Then = writeTrend
	}
	return hops
}
