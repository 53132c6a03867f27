package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// pauses counts the times that the node stood still.
//
// A write without a client's ID gets its version from this node, above whatever
// its key then holds. If it waited through a pause, its client may have given up
// and written the key again elsewhere, and it would undo that. So it is refused.
// Once the version is fixed, any later write beats it, however late a copy arrives.
type pauses struct {
	count uint32
	// beganAt and endedAt are those of the last one.
	beganAt, endedAt stamp.Time
	// stalled is all the time that the node was overdue by more than stallAfter. It is for
	// operators: many short stalls hold clients up as much as one long pause.
	stalled stamp.Time
	// stall is the last of those times.
	stall stall
}

var errPaused = fmt.Errorf("%w this write has waited so long that it could undo a later one; nothing was written", ErrTryAgain)

// note is told when the node should have run, and when it did.
func (p *pauses) note(due, now stamp.Time) {
	if now-due <= stallAfter {
		return
	}
	p.stall = stall{to: now}
	p.stalled += now - due
	if now-due > pauseAfter {
		p.count++
		p.beganAt, p.endedAt = due, now
	}
}

// before returns the start of a pause that had just ended at a time, or else that time.
func (p *pauses) before(at stamp.Time) stamp.Time {
	if p.count != 0 && at < p.endedAt+stamp.Second {
		return min(at, p.beganAt)
	}
	return at
}

// overtook reports whether op is a write that a pause has made unsafe.
func (p *pauses) overtook(op *Op) bool { return p.since(op) && op.lacksID() }

// since reports whether the node has stood still since op may have left its client.
func (p *pauses) since(op *Op) bool { return op.Pauses != 0 && op.Pauses != p.count+1 }

func (op *Op) lacksID() bool { return op.is(writes) && !op.is(ticketed) && op.ID == stamp.Version{} }

// justResumed reports whether the node may have yet to read what came during a pause.
func (g *Gateway) justResumed() bool { return g.env.Mono-g.pauses.endedAt < shunFor }

// Pauses returns a number, never zero, that rises whenever the node has stood still.
func (g *Gateway) Pauses() uint32 { return g.pauses.count + 1 }

// Stalled returns for how long the node has stood still, in all.
func (g *Gateway) Stalled() stamp.Time { return g.pauses.stalled }

// NoteRun is told, whenever the process runs, when it should have and when it did.
func (g *Gateway) NoteRun(due, now stamp.Time) { g.pauses.note(due, now) }
