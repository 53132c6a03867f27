package admin

import (
	"cmp"
	"context"
	"fmt"
	"text/tabwriter"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func (a *Admin) cluster(ctx context.Context) (*topology.Map, error) {
	out, err := a.do(ctx, control.Command{Do: control.DoList})
	return out.Map(), err
}

// ListScopes prints each prefix with its regions.
func (a *Admin) ListScopes(ctx context.Context) error {
	m, err := a.cluster(ctx)
	if err != nil {
		return err
	}
	table := m.Scopes.Current()
	if len(table.List) == 0 {
		a.say("no scopes: every key is kept in every region")
	}
	lines := tabwriter.NewWriter(a.Out, 0, 0, 2, ' ', 0)
	for _, scope := range table.List {
		fmt.Fprintf(lines, "%s\t%s\n", scope.Prefix, where(m, scope))
	}
	if err := lines.Flush(); err != nil {
		return err
	}
	if table.Changing() {
		a.say("%s", m.DescribeChange())
	}
	return nil
}

func where(m *topology.Map, scope topology.Scope) string {
	switch {
	case scope.Each:
		return "each region, for itself"
	case scope.Regions == topology.Everywhere:
		return "every region"
	case m.Abandoned(scope.Regions):
		return "no region that is left"
	}
	return m.Names(scope.Regions)
}

// AddScope keeps the keys that begin with prefix in the named regions alone. It refuses
// if there are any such keys.
func (a *Admin) AddScope(ctx context.Context, prefix string, regions []string) error {
	if err := topology.CheckPrefix(prefix); err != nil {
		return err
	}
	m, err := a.cluster(ctx)
	if err != nil {
		return err
	}
	if len(regions) == 0 {
		return fmt.Errorf("a scope needs some of the regions %s", m.Names(topology.Everywhere))
	}
	var set topology.RegionSet
	for _, name := range regions {
		r, err := liveRegion(m, name)
		if err != nil {
			return err
		}
		set |= 1 << r
	}
	return a.changeScope(ctx, topology.Scope{Prefix: prefix, Regions: set})
}

func liveRegion(m *topology.Map, name string) (stamp.Region, error) {
	for r := range m.LiveIn(topology.Everywhere) {
		if m.Regions[r].Name == name {
			return r, nil
		}
	}
	return 0, fmt.Errorf("there is no region %q, only %s", name, m.Names(topology.Everywhere))
}

// RemoveScope lets every region keep the keys that begin with prefix. It refuses if there
// are any such keys.
func (a *Admin) RemoveScope(ctx context.Context, prefix string) error {
	m, err := a.cluster(ctx)
	if err != nil {
		return err
	}
	table := m.Scopes.Current()
	if table.Scope(prefix) == (topology.Scope{Prefix: prefix}) && (!table.Changing() || table.Change.Prefix != prefix) {
		a.say("there is no scope %q", prefix)
		return nil
	}
	return a.changeScope(ctx, topology.Scope{Prefix: prefix})
}

// changeScope takes the table through the steps of topology.Scopes. If the prefix already
// has the regions, it withdraws any other change of it.
func (a *Admin) changeScope(ctx context.Context, change topology.Scope) error {
	var first *topology.Map
	return poll(ctx, func() (bool, error) {
		m, err := a.cluster(ctx)
		if err != nil {
			return false, err
		}
		first = cmp.Or(first, m)
		table := m.Scopes.Current()
		step := control.Command{Do: control.DoProposeScope, Scope: change, Seen: table.Version, LeftFormat: topology.LeftLossFormat}
		reached := where(m, table.Scope(change.Prefix)) == where(m, change)
		var refusal error
		switch {
		case reached && table.Change.Prefix != change.Prefix:
			a.sayScope(first, m, change)
			return true, nil
		case reached, table.Change == change && !m.Open(change.Regions):
			if may, err := a.mayWithdraw(ctx, m); !may {
				return false, err
			}
			step.Do = control.DoWithdrawScope
		case table.Change == change:
			found, region, left, err := a.vacancy(ctx, m)
			switch {
			case err != nil || found == replica.Looking || found == replica.Vacated:
				return false, err
			case found == replica.Occupied:
				step.Do = control.DoWithdrawScope
				refusal = fmt.Errorf("region %s has keys that begin with %q, and keys do not move between regions; nothing was changed. Delete them or let them expire, or use another prefix", region, change.Prefix)
			default:
				step.Do, step.Left = control.DoAdvanceScope, left
			}
		}
		if _, err := a.do(ctx, step); err != nil {
			return false, err
		}
		return false, refusal
	})
}

func (a *Admin) sayScope(before, m *topology.Map, scope topology.Scope) {
	if scope.Each {
		a.say("each region now writes and decides its own keys that begin with %q, and sends them nowhere: one name is a separate key in each, so a limit or a lock holds only within a region", scope.Prefix)
		return
	}
	a.say("keys that begin with %q are kept in %s", scope.Prefix, where(m, scope))
	a.sayMovedHomes(before, m, scope.Prefix)
}

// sayMovedHomes tells of the keys with a prefix that a change of its scope has given another home, or left halted.
func (a *Admin) sayMovedHomes(before, m *topology.Map, prefix string) {
	table := before.Scopes.Current()
	for _, rule := range table.Homes.Under(before.Scopes.Regions(prefix), prefix, before) {
		if keys := max(rule.Prefix, prefix); m.HomeName(m.Scopes.HomeOf([]byte(keys), m)) != before.HomeName(rule) {
			a.sayHome(m, keys)
		}
	}
	for _, halt := range m.Halts() {
		a.say("%s", halt)
	}
}

// mayWithdraw reports whether the change cannot have been committed. An earlier Raft group
// may have done that unseen behind its fence, so then every node with replicas must say no.
func (a *Admin) mayWithdraw(ctx context.Context, m *topology.Map) (bool, error) {
	if !m.Scopes.Fenced {
		return true, nil
	}
	regions, err := a.surveyOthers(ctx, "")
	if err != nil || regions[0].ScopesTerm() == m.Scopes.Version.Term {
		return err == nil, err
	}
	for _, r := range regions {
		if silent := r.silentHolder(); silent != "" {
			a.say("%q gets TRYAGAIN meanwhile: the change may have been finished, and %s", m.Scopes.Change.Prefix, silent)
			return false, nil
		}
		if r.any(func(node *control.Report) bool { return node.Vitals.Scopes.Version.After(m.Scopes.Version) }) {
			return false, nil
		}
	}
	return true, nil
}

// vacancy returns what the holders of all replicas have found, in which region, and what they
// have lost. It says what it is waiting for.
func (a *Admin) vacancy(ctx context.Context, m *topology.Map) (found replica.Vacancy, in string, left topology.LeftLoss, err error) {
	why := ""
	for index := range m.LiveIn(topology.Everywhere) {
		r, err := a.survey(ctx, m.Regions[index].Name)
		if err != nil {
			return 0, "", left, err
		}
		for _, n := range r.Nodes {
			if own, reason := r.vacancyAt(n, m); own > found {
				found, in, why = own, r.Name, reason
			}
			if report := r.present[n.Name]; report != nil {
				left.Merge(&report.Vitals.Scopes.Left)
			}
		}
	}
	switch {
	case why == "":
	case m.Scopes.Fenced:
		a.say("%q gets TRYAGAIN meanwhile: %s", m.Scopes.Change.Prefix, why)
	default:
		a.say("%q: %s", m.Scopes.Change.Prefix, why)
	}
	return found, in, left, nil
}

func (r region) vacancyAt(n topology.Node, m *topology.Map) (_ replica.Vacancy, reason string) {
	switch report := r.present[n.Name]; {
	case r.Replicas(n.ID) == 0:
		return replica.Vacant, ""
	case report == nil:
		return replica.Looking, fmt.Sprintf("waiting for %q, which does not answer", n.Name)
	case !report.Vitals.Scopes.Answers(m) || report.Vitals.Scopes.Vacancy == replica.Looking:
		return replica.Looking, "looking for keys that have the prefix"
	case report.Vitals.Scopes.Vacancy == replica.Occupied:
		return replica.Occupied, ""
	case report.Vitals.Scopes.Vacancy == replica.Vacated:
		return replica.Vacated, "waiting until its deleted keys and last decisions are forgotten, which takes a minute"
	case r.short() > 0:
		return replica.Looking, fmt.Sprintf("waiting until every group in %s has three replicas serving%s", r.Name, r.obstacle())
	}
	return replica.Vacant, ""
}
