package control

import (
	"context"
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

// ErrNeeded refuses a DoRestart for now.
const ErrNeeded = RefusedError("another replica of one of its groups is stopping, or does not serve")

// restartIfSpared restarts the node if its groups can do without it. An operator's own look may be out of date.
//
// The node first says in its reports that it is stopping, and then asks its groups' other nodes.
// So of two that would stop at once, at least one sees the other. The later name gives way.
func (a *Agent) restartIfSpared(ctx context.Context) error {
	a.stopping.Add(1)
	for {
		home, self := a.home().draft(), a.cfg.Self.Name
		me, _ := home.Member(self)
		mates := home.groupMates(me.ID)
		home.Nodes = slices.DeleteFunc(home.Nodes, func(n topology.Node) bool { return !mates[n.ID] })
		present := a.survey(ctx, home, surveyTimeout, message{})
		var rivals []string
		maps.DeleteFunc(present, func(name string, r *Report) bool {
			if r.Stopping && mates[r.ID] {
				rivals = append(rivals, name)
			}
			return r.Stopping
		})
		if home.spares(me.ID, present) {
			notify(a.restart)
			return nil
		}
		if len(rivals) == 0 || slices.Min(rivals) < self || !ctxtime.Sleep(ctx, surveyPoll) {
			a.stopping.Add(-1)
			return ErrNeeded
		}
	}
}

// groupMates returns the other nodes of a node's groups.
func (s *State) groupMates(id topology.NodeID) map[topology.NodeID]bool {
	mates := map[topology.NodeID]bool{}
	for _, g := range s.Groups {
		if _, _, in := g.Find(id); in {
			for _, place := range g {
				mates[place.Holder.Node], mates[place.Next.Node] = true, true
			}
		}
	}
	delete(mates, id)
	return mates
}

// spares reports whether the nodes that are present serve two other replicas of each of a node's groups.
func (s *State) spares(id topology.NodeID, present Present) bool {
	nodes := plan.Index(s.Planned(present))
	for shard, g := range s.Groups {
		if i, _, in := g.Find(id); in {
			if g[i] = (topology.Replica{}); nodes.Copies(shard, g) < topology.Replicas-1 {
				return false
			}
		}
	}
	return true
}
