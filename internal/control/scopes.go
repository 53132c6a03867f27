package control

import (
	"fmt"
	"slices"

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
			return heard
		}
	}
	return newest
}

// stepScopes takes a step in the registrar's draft, unless the table has changed since the
// command's sender saw it.
func (t *tenure) stepScopes(all states, next *State, c Command) (err error) {
	table, m := t.agent.newestScopes(), all.toMap()
	switch {
	case all.registrar().Index != next.Index:
		return fmt.Errorf("region %q is not the registrar", next.Name)
	case table.Current().Version != c.Seen:
		next.Scopes = table
		return nil
	case c.Do == DoProposeScope:
		if table, err = table.Propose(c.Scope, m); err != nil {
			return RefusedError(err.Error())
		}
	case !table.Changing():
		return RefusedError("no scope is being changed")
	case c.Do == DoAdvanceScope && m.Open(table.Change.Regions):
		table = table.Advance()
	default:
		table = table.Withdraw()
	}
	table.Version.Term = uint64(next.Index)<<termShift | uint64(t.term)
	next.Scopes = table
	return nil
}

// CheckRetirement refuses to retire the last region of a scope.
func CheckRetirement(m *topology.Map, r stamp.Region) error {
	for _, scope := range m.Scopes.Current().List {
		if slices.Equal(slices.Collect(m.LiveIn(scope.Regions)), []stamp.Region{r}) {
			return RefusedError(fmt.Sprintf(`region %q is the last of the scope %q, whose keys would go with it; run "waypoint scope remove" first, or if the region is gone for good, add --gone --abandon-scopes`,
				m.Regions[r].Name, scope.Prefix))
		}
	}
	return nil
}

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
