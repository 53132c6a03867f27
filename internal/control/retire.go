package control

import (
	"context"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A region that runs is retired in three steps. Its own Raft group closes it, which can be
// taken back. Once the others hold all that it has, that group marks it as wound down,
// unless it has been open meanwhile. Any node of another region then retires it.
//
// Nothing keeps two regions from closing at once. But each retirement looks at the other
// regions only once all of its own nodes know of its closing, so at least one of two sees
// the other, and opens its region again; see admin.Admin.RetireRegion.

// CheckRetirement refuses to retire the last open region of the cluster, or of a scope
// unless that is to be abandoned.
func CheckRetirement(m *topology.Map, r stamp.Region, abandonScopes bool) error {
	const reopen = `open another again with "waypoint region add" first`
	name := m.Regions[r].Name
	if !m.OpenBeside(topology.Everywhere, r) {
		return RefusedError(fmt.Sprintf("no region but %q takes clients; %s", name, reopen))
	}
	for _, scope := range m.Scopes.Current().List {
		switch {
		case abandonScopes || !scope.Regions.Has(r) || m.OpenBeside(scope.Regions, r):
		case m.Names(scope.Regions) != name:
			return RefusedError(fmt.Sprintf("the other regions of the scope %q are being retired, so its keys would go with %q; %s", scope.Prefix, name, reopen))
		default:
			return RefusedError(fmt.Sprintf(`region %q is the last of the scope %q, whose keys would go with it; run "waypoint scope remove" first, or if the region is gone for good, add --gone --abandon-scopes`,
				name, scope.Prefix))
		}
	}
	return nil
}

// stepRetirement takes a step in the draft of the region to retire.
func (s *State) stepRetirement(c Command) error {
	switch {
	case c.Do == DoClose && !s.Closed:
		s.Closed, s.ClosedBy = true, s.Version+1
	case c.Do == DoOpen && s.WoundDown:
		return RefusedError(fmt.Sprintf(`region %q is all but retired; finish that with "waypoint region retire %s"`, s.Name, s.Name))
	case c.Do == DoOpen:
		s.Closed = false
	case c.Do == doWindDown && (!s.Closed || s.ClosedBy != c.ClosedBy):
		return RefusedError(fmt.Sprintf("region %q was opened again meanwhile, and has not been retired", s.Name))
	case c.Do == doWindDown:
		s.WoundDown = true
	}
	return nil
}

// retire needs no Raft group for a region that is gone: it may have none, and since nothing
// follows a retirement there is nothing to disagree about.
func (a *Agent) retire(ctx context.Context, s *State, c Command) error {
	if s.Name == a.cfg.Region {
		return RefusedError(fmt.Sprintf("this node is in region %q itself; ask a node of a region that stays", s.Name))
	}
	if c.WoundDown && !s.WoundDown {
		if err := a.toLeader(ctx, s, Command{Do: doWindDown, ClosedBy: c.ClosedBy}); err != nil {
			return err
		}
	}
	a.publish(&State{
		Region:  topology.Region{Name: s.Name, Version: retiredVersion, Retired: true, WoundDown: c.WoundDown || s.WoundDown},
		Cluster: s.Cluster, Shards: s.Shards, Index: s.Index, Scopes: a.newestScopes(),
	})
	a.cfg.Log.Warn("retired a region", "retired", s.Name)
	a.tell(ctx, s.addresses())
	all, _ := a.watch()
	return a.cache.save(all) // no Raft group has it
}
