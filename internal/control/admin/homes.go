package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// ListHomes prints each rule with the region that decides its keys.
func (a *Admin) ListHomes(ctx context.Context) error {
	m, err := a.cluster(ctx)
	if err != nil {
		return err
	}
	table := m.Scopes.Current()
	rules := slices.DeleteFunc(table.Homes.Rules(m), func(rule topology.Home) bool { return rule.Follows || !m.Scopes.Applies(rule) })
	slices.SortStableFunc(rules, func(a, b topology.Home) int { return cmp.Compare(b.Prefix, a.Prefix) })
	lines := tabwriter.NewWriter(a.Out, 0, 0, 2, ' ', 0)
	for _, rule := range rules {
		fmt.Fprintf(lines, "%s\t%s\n", m.DescribeHome(rule), m.Regions[rule.Region].Name)
	}
	if err := lines.Flush(); err != nil {
		return err
	}
	if table.MovingHomes() {
		a.say("%s", topology.UnfinishedHomes)
	}
	return a.sayHalts(ctx)
}

// sayHalts tells of the keys that take no decisions, even if none has been asked for.
func (a *Admin) sayHalts(ctx context.Context) error {
	regions, err := a.surveyOthers(ctx)
	if err != nil {
		return err
	}
	for _, halt := range regions[0].cluster.Halts() {
		a.say("%s", halt)
	}
	for _, r := range regions {
		isHome := slices.ContainsFunc(r.cluster.Scopes.LatestHomes().Rules(r.cluster), func(rule topology.Home) bool { return rule.Region == r.Index })
		if r.any(func(node *control.Report) bool {
			return len(node.Vitals.Scopes.Halted) > 0 || isHome && node.Vitals.Scopes.HaltedAt != 0
		}) {
			a.say("a loss has halted decisions in %s; once the longest hold has ended, run `waypoint home resume`", r.Name)
		}
	}
	return nil
}

// SetHome has a region decide the keys that begin with prefix.
func (a *Admin) SetHome(ctx context.Context, prefix, name string) error {
	m, err := a.cluster(ctx)
	if err != nil {
		return err
	}
	r, err := liveRegion(m, name)
	if err != nil {
		return err
	}
	return a.changeHomeOf(ctx, topology.HomeChange{Do: topology.SetHome, Prefix: prefix, Region: r})
}

// RemoveHome leaves the keys that begin with prefix to the next shorter rule.
func (a *Admin) RemoveHome(ctx context.Context, prefix string) error {
	return a.changeHomeOf(ctx, topology.HomeChange{Do: topology.RemoveHome, Prefix: prefix})
}

func (a *Admin) changeHomeOf(ctx context.Context, change topology.HomeChange) error {
	m, err := a.changeHomes(ctx, change)
	if err != nil {
		return err
	}
	a.sayHome(m, change.Prefix)
	return a.sayHalts(ctx)
}

func (a *Admin) sayHome(m *topology.Map, prefix string) {
	rule := m.Scopes.HomeOf([]byte(prefix), m)
	a.say("%s are decided in %s", m.DescribeHome(topology.Home{Prefix: prefix}), m.Regions[rule.Region].Name)
}

// ResumeHomes lets shards decide again after the losses so far, and gives the homes of
// the regions that are gone to others.
func (a *Admin) ResumeHomes(ctx context.Context) error {
	regions, err := a.surveyOthers(ctx)
	if err != nil {
		return err
	}
	var haltedAt, now stamp.Time
	for _, r := range regions {
		now = max(now, r.now())
		for _, report := range r.present {
			haltedAt = max(haltedAt, report.Vitals.Scopes.HaltedAt)
		}
	}
	if _, err = a.changeHomes(ctx, regions[0].cluster.Resumption(haltedAt, now)); err == nil {
		a.say("decisions go on after every loss so far")
	}
	return err
}

// changeHomes takes the table through the steps of topology.Homes, and returns the map
// that has the change in effect. It also finishes any change that was interrupted.
func (a *Admin) changeHomes(ctx context.Context, change topology.HomeChange) (m *topology.Map, err error) {
	err = poll(ctx, func() (_ bool, err error) {
		if m, err = a.cluster(ctx); err != nil {
			return false, err
		}
		version := m.Scopes.Current().Version
		step := control.Command{Do: control.DoProposeHomes, Home: change, Seen: version}
		// A proposal must build on any that may have taken effect.
		agrees := func(s node.ScopesStatus) bool { return !s.Version.After(version) }
		switch proposal, err := m.Scopes.ProposeHomes(change, m); {
		case err != nil:
			return false, control.RefusedError(err.Error())
		case proposal != m.Scopes:
		case !m.Scopes.MovingHomes():
			return true, nil
		default:
			step.Do = control.DoCommitHomes
			agrees = func(s node.ScopesStatus) bool { return s.Version == version && s.Durable }
		}
		if agreed, err := a.everyGroup(ctx, agrees); !agreed {
			return false, err
		}
		_, err = a.do(ctx, step)
		return false, err
	})
	if err == nil {
		_, err = a.surveyOthers(ctx) // this brings the news to each node
	}
	return m, err
}

// everyGroup reports whether two replicas of each group in the cluster agree.
func (a *Admin) everyGroup(ctx context.Context, agrees func(node.ScopesStatus) bool) (bool, error) {
	regions, err := a.surveyOthers(ctx)
	if err != nil {
		return false, err
	}
	for _, r := range regions {
		if r.everyGroup(agrees) {
			continue
		}
		if len(r.present) == 0 {
			a.say("waiting for region %q, which does not answer%s", r.Name, ifGone(&r.Region))
		} else if silent := r.silentHolder(); silent != "" {
			a.say("waiting for two replicas of each group in region %q; %s", r.Name, silent)
		}
		return false, nil
	}
	return true, nil
}

func (r region) everyGroup(agrees func(node.ScopesStatus) bool) bool {
	agreed := map[topology.NodeID]int{}
	for _, report := range r.present {
		if agrees(report.Vitals.Scopes) {
			agreed[report.ID] = 1
		}
	}
	return !slices.ContainsFunc(r.Groups, func(g topology.Group) bool {
		return agreed[g[0].Holder.Node]+agreed[g[1].Holder.Node]+agreed[g[2].Holder.Node] < 2
	})
}
