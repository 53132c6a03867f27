package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// rollCall is a founder's wait for every node to speak; see node/roll.go.
type rollCall struct {
	// openedAt is when the founder had gathered all that is left, or all nodes last answered.
	openedAt stamp.Time
	// calledAt is when the roll was last called, and answered how often all have spoken.
	calledAt stamp.Time
	answered int
}

func (c *rollCall) open(env *Env) { c.openedAt = earliest(c.openedAt, env.Mono) }

// restart forgets the answers, since the question has changed.
func (c *rollCall) restart(env *Env) { c.calledAt, c.answered = env.Now, 0 }

// complete calls again if all have answered, and reports whether they have often enough.
func (c *rollCall) complete(env *Env) bool {
	if env.AllHaveSpoken(c.calledAt) {
		c.calledAt, c.answered, c.openedAt = env.Now, c.answered+1, env.Mono
	}
	return c.answered >= rollCalls
}

func (c *rollCall) overdue(env *Env) bool { return env.Mono-c.openedAt >= rollPatience }

// AllHaveSpoken reports whether every node of every live region has told what it knows of
// the time up to t; see node/roll.go.
func (e *Env) AllHaveSpoken(t stamp.Time) bool {
	for r, rolled := range e.Roll {
		if rolled <= t && e.Map.Live(stamp.Region(r)) {
			return false
		}
	}
	return true
}

// Unsure reports whether the replica may yet learn more of what its group did. A group
// that can only be refounded waits for the roll itself, and a move waits for the group.
// One that only copies what active peers hold leaves it to them, however long that takes.
func (s *Replica) Unsure() bool {
	if s.phase == wire.Active {
		return s.doubts.auditing()
	}
	// Its move ends only with those of the other shards of its slots, which may need the roll.
	if s.superseded && s.env.Scopes != nil {
		return false
	}
	return s.stuckSince == 0 && !s.copiesPeers && s.env.Map.Group(s.home, s.shard)[s.id.Replica].Holder.Node == s.env.Self
}
