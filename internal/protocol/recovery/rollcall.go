package recovery

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// RollCall is a founder's wait for every node to speak; see node/roll.go.
type RollCall struct {
	// OpenedAt is when the founder had gathered all that is left, or all nodes last answered.
	OpenedAt stamp.Time
	// calledAt is when the roll was last called, and answered how often all have spoken.
	calledAt stamp.Time
	answered int
}

// Open begins the wait, unless it has begun.
func (c *RollCall) Open(view *nodeview.View) { c.OpenedAt = cmp.Or(c.OpenedAt, view.Mono) }

// Restart forgets the answers, since the question has changed.
func (c *RollCall) Restart(view *nodeview.View) { c.calledAt, c.answered = view.Now, 0 }

// Complete calls again if all have answered, and reports whether they have often enough.
func (c *RollCall) Complete(view *nodeview.View) bool {
	if view.AllHaveSpoken(c.calledAt) {
		c.calledAt, c.answered, c.OpenedAt = view.Now, c.answered+1, view.Mono
	}
	return c.answered >= rollCalls
}

// Overdue reports whether some node has been silent for too long.
func (c *RollCall) Overdue(view *nodeview.View) bool { return view.Mono-c.OpenedAt >= RollPatience }
