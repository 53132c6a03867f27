package control

import (
	"context"
	"fmt"
	"strings"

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

// retire ends all of a Command's regions, or none. It needs no Raft group for a region that is gone:
// it may have none, and since nothing undoes a retirement there is nothing to disagree about.
func (a *Agent) retire(ctx context.Context, all states, c Command) error {
	leaving, err := a.checkLeaving(all, c)
	if err != nil {
		return err
	}
	var ends []*State
	var nodes []address
	for _, s := range leaving {
		end := &State{
			Region:  topology.Region{Name: s.Name, Version: retiredVersion, Retired: true, WoundDown: s.WoundDown, RetiredByOldRelease: s.RetiredByOldRelease},
			Cluster: s.Cluster, Shards: s.Shards, Index: s.Index, Scopes: a.newestScopes(),
		}
		if c.WoundDown && !s.WoundDown && !s.Retired {
			if err := a.toLeader(ctx, s, Command{Do: doWindDown, ClosedBy: c.ClosedBy}); err != nil {
				return err
			}
			end.WoundDown, end.Scopes = true, a.newestScopes()
		}
		if c.AcceptLoss {
			end.Version, end.LossAccepted = lossAcceptedVersion, true
		}
		ends, nodes = append(ends, end), append(nodes, s.addresses()...)
	}
	a.mu.Lock()
	a.adopt(ends...)
	a.mu.Unlock()
	a.cfg.Log.Warn("retired a region", "retired", strings.Join(c.Regions, ","), "loss_accepted", c.AcceptLoss)
	a.tell(ctx, nodes)
	all, _ = a.watch()
	return a.cache.save(all) // no Raft group has it
}

// checkLeaving returns the States of a Command's regions, if the cluster can do without them all.
func (a *Agent) checkLeaving(all states, c Command) (leaving []*State, err error) {
	if len(c.Regions) == 0 {
		return nil, RefusedError("this waypoint is older than the nodes'; retire regions with theirs")
	}
	rest := all.toMap()
	for _, name := range c.Regions {
		s := all.named(name)
		switch {
		case s == nil:
			return nil, RefusedError(fmt.Sprintf("there is no region %q", name))
		case name == a.cfg.Region:
			return nil, RefusedError(fmt.Sprintf("this node is in region %q itself; ask a node of a region that stays", name))
		case rest.Live(s.Index):
			if err := CheckRetirement(rest, s.Index, c.AbandonScopes); err != nil {
				return nil, err
			}
		}
		leaving, rest.Regions[s.Index] = append(leaving, s), &topology.Region{Name: name, Retired: true}
	}
	return leaving, nil
}
