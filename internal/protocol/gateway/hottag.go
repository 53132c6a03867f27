package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Reads of one hash tag's many keys cannot share asks, and may be more than its three replicas can answer. So a
// node has only a window of them under way. The rest wait here, and not at the replicas in front of other keys' calls.
// The window grows for as long as that makes their trips little longer.
//
// It only delays or refuses reads that have not begun, so no promise of consistency rests on it.
// See journal/decisions/speed/a-window-for-a-hot-tag.md.

const (
	// The reads of a node with fewInFlight calls are not looked at.
	fewInFlight = 64
	// A slot gets hotShare votes for each of its reads and loses one for each other, and is hot from hotVotes.
	hotShare, hotVotes = 16, 512
	leastWindow        = 32
	// Trips may be half as long again as the shortest, and windowSlack more.
	windowSlack = 2 * ms
	maxParked   = maxInFlight / 4
)

var errHotTag = fmt.Errorf("%w this hash tag is read more often than its replicas can answer", ErrBusy)

// hotTag is the slot that the node's reads use most.
type hotTag struct {
	slot, votes int
	// out counts its reads that are under way, and window is twice the most that may be.
	out, window int
	// trip is their smoothed time, and leastTrip the least of that.
	trip, leastTrip stamp.Time
	parked          []*Op
}

func (h *hotTag) hasRoom() bool { return 2*h.out < h.window }

func (h *hotTag) due() bool { return len(h.parked) > 0 && h.hasRoom() }

// vote reports whether a read is of the hot slot.
func (h *hotTag) vote(slot int) bool {
	switch {
	case slot == h.slot:
		h.votes = min(h.votes+hotShare, 2*hotVotes)
		return h.votes >= hotVotes && h.window > 0
	case h.votes > 0:
		h.votes--
	case h.out+len(h.parked) == 0:
		h.slot, h.window = slot, 0
	}
	return false
}

// beginHot is beginUsual on a node that has many calls. It reports false for a read that is not of the hot slot.
func (g *Gateway) beginHot(op *Op) bool {
	h := &g.hotTag
	if op.Plain || op.Load != nil || len(op.Keys) == 0 {
		return false
	}
	if h.window == 0 {
		h.window, h.trip, h.leastTrip = 2*leastWindow, 0, stamp.Never
	}
	switch {
	case !h.vote(keyspace.Slot(op.Keys[0])):
		return false
	case len(h.parked) == 0 && h.hasRoom():
		g.beginInWindow(op)
	case len(h.parked) >= maxParked:
		g.inFlight++
		g.refuseHot(op)
	default:
		op.since, h.parked = g.env.Mono, append(h.parked, op)
		g.inFlight++
	}
	return true
}

// beginInWindow does not count a read that shares another's ask, or that is not usual.
func (g *Gateway) beginInWindow(op *Op) {
	if !g.beginUsual(op) {
		g.submitUnusual(op)
	} else if op.call.Rides&1 == 0 {
		op.windowed = true
		g.hotTag.out++
	}
}

// leaveWindow takes such a read when it has ended.
func (g *Gateway) leaveWindow(op *Op) {
	h, trip := &g.hotTag, g.env.Mono-op.call.Began
	if op.windowed, h.out = false, h.out-1; h.trip == 0 {
		h.trip = trip
	}
	h.trip += (trip - h.trip) / leastWindow
	h.leastTrip = min(h.leastTrip, h.trip)
	switch {
	case h.trip <= h.leastTrip*3/2+windowSlack:
		h.window += min(len(h.parked), 1)
	case h.window > 2*leastWindow:
		h.window--
	default: // the queue is not of this node's making
		h.leastTrip += (h.trip - h.leastTrip) / (4 * leastWindow)
	}
}

// unpark begins the reads that have room, and refuses those that have waited too long.
func (g *Gateway) unpark() {
	h := &g.hotTag
	for len(h.parked) > 0 {
		op := h.parked[0]
		waited := g.env.Mono - op.since
		late := waited >= nodeview.ReadWait+g.timeForQueues()
		if !late && !h.hasRoom() {
			return
		}
		h.parked[0], h.parked = nil, h.parked[1:]
		op.TokenWait = waited // which is no sign of overload here, and no fault of the replica
		if late {
			g.refuseHot(op)
		} else {
			g.inFlight--
			g.beginInWindow(op)
		}
	}
}

func (g *Gateway) refuseHot(op *Op) {
	g.counts.Refusals++
	op.short, op.Err = false, errHotTag
	g.deliver(op)
}
