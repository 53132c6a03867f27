package control

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Only the registrar's Raft group changes the table of scopes, one step at a time; see
// topology.Scopes. Every Raft group keeps the newest in its State, so that the table outlasts
// any region.

func (all states) scopes() (newest *topology.Scopes) {
	for _, s := range all {
		if s != nil && s.Scopes.Newer(newest) {
			newest = s.Scopes
		}
	}
	return newest
}

// newestScopes also asks the data path, whose journal may have a step that every cached
// map lost with its power.
func (a *Agent) newestScopes() *topology.Scopes {
	a.mu.Lock()
	newest, host := a.states.scopes(), a.host
	a.mu.Unlock()
	if host != nil {
		if heard := host.Status().Scopes.Table; heard.Newer(newest) {
			return heard.Shared()
		}
	}
	return newest
}

// stepScopes takes a step in the registrar's draft, unless the table has changed since the
// command's sender saw it.
func (t *tenure) stepScopes(all states, next *State, c Command) (err error) {
	table, m := t.agent.newestScopes(), all.toMap()
	ofHomes := c.Do == DoProposeHomes || c.Do == DoCommitHomes
	switch {
	case all.registrar().Index != next.Index:
		return fmt.Errorf("region %q is not the registrar", next.Name)
	case !ofHomes && c.LeftFormat < topology.LeftLossFormat:
		return RefusedError("this waypoint is older than the nodes'; change scopes with theirs")
	case table.Current().Version != c.Seen:
		next.Scopes = table
		return nil
	case ofHomes:
		m.Scopes = table
		if table, err = stepHomes(table, m, c); err != nil {
			return RefusedError(err.Error())
		} else if table == m.Scopes {
			return nil
		}
	case c.Do == DoProposeScope:
		if table, err = table.Propose(c.Scope, m); err != nil {
			return RefusedError(err.Error())
		}
	case !table.Changing():
		return RefusedError("no scope is being changed")
	case c.Do == DoAdvanceScope && m.Open(table.Change.Regions):
		table = table.Advance(m, c.Left)
	default:
		table = table.Withdraw()
	}
	table.Version.Term = next.ScopesTerm()
	next.Scopes = table
	return nil
}

// ScopesTerm is the Term of the tables that the region's present Raft group makes.
func (s *State) ScopesTerm() uint64 { return uint64(s.Index)<<termShift | uint64(s.term()) }

// Map returns the cluster as the node that answered knows it.
func (o Outcome) Map() *topology.Map {
	var all states
	for _, s := range o.Regions {
		if s != nil && s.Index < stamp.MaxRegions {
			all[s.Index] = s
		}
	}
	return all.toMap()
}
