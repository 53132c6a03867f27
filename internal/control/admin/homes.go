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

// OtherKeys says what becomes of the keys that have no rule, as a region is added.
type OtherKeys uint8

// Unchosen leaves them as they are, or frees them if the cluster has one region and has made no decisions.
const (
	Unchosen OtherKeys = iota
	StayHomed
	BecomeFree
)

// ListHomes prints each rule with the home of its keys.
func (a *Admin) ListHomes(ctx context.Context) error {
	m, err := a.cluster(ctx)
	if err != nil {
		return err
	}
	table := m.Scopes.Current()
	rules := slices.DeleteFunc(table.Homes.Rules(m), func(rule topology.Home) bool { return rule.Follows || !m.Scopes.Applies(rule) })
	slices.SortStableFunc(rules, func(a, b topology.Home) int { return cmp.Compare(b.Prefix, a.Prefix) })
	lines := tabwriter.NewWriter(a.Out, 0, 0, 2, ' ', 0)
	for _, scope := range table.List {
		if scope.Each {
			fmt.Fprintf(lines, "%s\t%s\n", m.DescribeHome(topology.Home{Prefix: scope.Prefix}), where(m, scope))
		}
	}
	for _, rule := range rules {
		fmt.Fprintf(lines, "%s\t%s\n", m.DescribeHome(rule), m.HomeName(rule))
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

// SetHome has a region write and decide the keys that begin with prefix.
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

// DecideInEachRegion gives each region keys of its own that begin with prefix. It refuses if there are any such keys.
func (a *Admin) DecideInEachRegion(ctx context.Context, prefix string) error {
	if err := topology.CheckPrefix(prefix); err != nil {
		return err
	}
	if err := a.changeScope(ctx, topology.Scope{Prefix: prefix, Each: true}); err != nil {
		return err
	}
	return a.awaitKeys(ctx)
}

// FreeKeys lets every region write the keys that begin with prefix. They then take no decisions.
func (a *Admin) FreeKeys(ctx context.Context, prefix string) error {
	return a.changeHomeOf(ctx, topology.HomeChange{Do: topology.FreeKeys, Prefix: prefix})
}

// RemoveHome leaves the keys that begin with prefix to the next shorter rule.
func (a *Admin) RemoveHome(ctx context.Context, prefix string) error {
	m, err := a.cluster(ctx)
	if err != nil {
		return err
	}
	if change := m.Scopes.Current().Change; m.Scopes.Scope(prefix).Each || change.Each && change.Prefix == prefix {
		if err := a.RemoveScope(ctx, prefix); err != nil {
			return err
		}
	}
	return a.changeHomeOf(ctx, topology.HomeChange{Do: topology.RemoveHome, Prefix: prefix})
}

func (a *Admin) changeHomeOf(ctx context.Context, change topology.HomeChange) error {
	m, err := a.changeHomes(ctx, change)
	if err != nil {
		return err
	}
	if err := a.awaitKeys(ctx); err != nil {
		return err
	}
	a.sayHome(m, change.Prefix)
	return a.sayHalts(ctx)
}

// awaitKeys waits until each home can decide the keys that the table gives it.
func (a *Admin) awaitKeys(ctx context.Context) error {
	return poll(ctx, func() (bool, error) {
		m, err := a.cluster(ctx)
		if err != nil {
			return false, err
		}
		version := m.Scopes.Current().Version
		return a.everyGroup(ctx, func(s node.ScopesStatus) bool { return !version.After(s.Version) && !s.AwaitsKeys })
	})
}

func (a *Admin) sayHome(m *topology.Map, prefix string) {
	keys := m.DescribeHome(topology.Home{Prefix: prefix})
	if rule := m.Scopes.HomeOf([]byte(prefix), m); m.Homed(rule) {
		a.say("%s are written and decided in %s", keys, m.HomeName(rule))
	} else {
		a.say("%s are free: every region that keeps them writes them, and they take no decisions", keys)
	}
}

// chooseHomes comes before a cluster's second region. Until then, all its keys are homed without a rule.
// It refuses if the cluster has made decisions, and the operator has not said what becomes of those keys.
func (a *Admin) chooseHomes(ctx context.Context, others OtherKeys) error {
	m, err := a.cluster(ctx)
	if err != nil {
		return err
	}
	rule := m.Scopes.LatestHomes().Of(topology.Everywhere, "", m)
	switch {
	case others == StayHomed:
		return a.changeHomeOf(ctx, topology.HomeChange{Do: topology.SetHome, Region: rule.Region})
	case others == BecomeFree:
		return a.FreeKeys(ctx, "")
	case rule.Mode != topology.Undeclared || !m.Homed(rule):
		return nil
	}
	regions, err := a.surveyOthers(ctx)
	if err != nil || !slices.ContainsFunc(regions, func(r region) bool {
		return r.any(func(node *control.Report) bool { return node.Vitals.Scopes.Decided })
	}) {
		return err
	}
	home := m.HomeName(rule)
	return control.RefusedError(fmt.Sprintf("this cluster makes decisions, such as locks and counters, and with a second region only keys that have a home take those. "+
		"Give --homed to go on writing every key in %s. Or run `waypoint home set PREFIX %s` for each prefix that takes decisions, and give --free to let every region write the rest",
		home, home))
}

// HaltForImport has every home refuse the decisions that change a key, until ResumeHomes.
func (a *Admin) HaltForImport(ctx context.Context) error {
	regions, err := a.surveyOthers(ctx)
	if err == nil {
		_, err = a.changeHomes(ctx, regions[0].cluster.ImportHalt(regions[0].now()))
	}
	return err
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
