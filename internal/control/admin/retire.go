package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const (
	// quietFor is how long a region must have taken no write before it is closed.
	quietFor = 2 * time.Second
	// lastStampWithin bounds how far a closed region's tokens can be ahead of the
	// clocks at its closing, with time for other regions to journal their watermarks.
	lastStampWithin = 2 * stamp.Second
)

// RetireRegion ends a region that runs. It must first be out of use, and all that it
// holds must have reached the others.
func (a *Admin) RetireRegion(ctx context.Context, name string) error {
	out, err := a.do(ctx, control.Command{Do: control.DoList})
	if err != nil {
		return err
	}
	s, err := toRetire(out, name)
	if err != nil {
		return err
	}
	c := control.Command{Do: control.DoRetire, Regions: []string{name}, WoundDown: true}
	if !s.Retired && !s.WoundDown {
		if c.ClosedBy, err = a.windDown(ctx, s); err != nil {
			return err
		}
	}
	return a.retire(ctx, c)
}

// toRetire finds a region that the node which answered can retire.
func toRetire(out control.Outcome, name string) (*control.State, error) {
	s := named(out.Regions, name)
	switch {
	case s == nil:
		return nil, fmt.Errorf("there is no region %q", name)
	case out.Region == name:
		return nil, fmt.Errorf("the node asked is in region %q itself; ask a node of a region that stays", name)
	}
	return s, nil
}

func (a *Admin) retire(ctx context.Context, c control.Command) error {
	if _, err := a.do(ctx, c); err != nil {
		return err
	}
	// A survey brings the news to each node that it calls. The rest get it when they are back.
	_, err := a.surveyOthers(ctx, c.Regions...)
	if err == nil {
		a.say("%s: retired", strings.Join(c.Regions, ", "))
	}
	return err
}

// surveyOthers surveys each live region but those named.
func (a *Admin) surveyOthers(ctx context.Context, names ...string) (others []region, err error) {
	regions, err := a.live(ctx)
	for _, s := range regions {
		if err == nil && !slices.Contains(names, s.Name) {
			var r region
			r, err = a.survey(ctx, s.Name)
			others = append(others, r)
		}
	}
	return others, err
}

// windDown closes a region that is out of use, and waits until the other regions have all
// that it has, and cover every token that it gave. It returns which closing that was.
func (a *Admin) windDown(ctx context.Context, s *control.State) (closedBy uint64, err error) {
	r, err := a.survey(ctx, s.Name)
	if err != nil {
		return 0, err
	}
	if err := r.checkServing(); err != nil {
		return 0, err
	}
	if !r.Closed {
		if err := a.close(ctx, s); err != nil {
			return 0, err
		}
	}
	var closedAt stamp.Time
	err = a.watch(ctx, s.Name, func(r region) (bool, error) {
		if !r.Closed {
			return false, fmt.Errorf("region %q was opened again meanwhile, and has not been retired", s.Name)
		}
		closedAt, closedBy = r.now(), r.ClosedBy
		return a.allAnswer(r) && !r.any(func(node *control.Report) bool { return node.Versions[r.Index] < r.Version }), r.checkServing()
	})
	if err != nil {
		return 0, err
	}
	a.say("%s: closed to clients; waiting until the other regions hold its last writes", s.Name)
	err = a.awaitHeirs(ctx, s, closedAt+lastStampWithin)
	if _, refused := errors.AsType[control.RefusedError](err); refused {
		_, opening := a.open(ctx, s.Name)
		err = errors.Join(err, opening)
	}
	return closedBy, err
}

// close does so only once nothing is known that would keep the region closed for long.
func (a *Admin) close(ctx context.Context, s *control.State) error {
	m, err := a.cluster(ctx)
	if err != nil {
		return err
	}
	if err := checkPlanned(m, s.Index); err != nil {
		return err
	}
	if err := a.vacate(ctx, s); err != nil {
		return err
	}
	quietAt, err := a.awaitQuiet(ctx, s.Name)
	if err != nil {
		return err
	}
	if err := a.awaitHeirs(ctx, s, quietAt); err != nil {
		return err
	}
	_, err = a.do(ctx, control.Command{Do: control.DoClose, Region: s.Name})
	return err
}

// vacate gives the region's homes to others.
func (a *Admin) vacate(ctx context.Context, s *control.State) error {
	m, err := a.cluster(ctx)
	if err != nil || !m.Decides(s.Index) {
		return err
	}
	change := topology.HomeChange{Do: topology.VacateRegion, Region: s.Index}
	if err := a.checkHeirs(ctx, m, change); err != nil {
		return err
	}
	a.say(`%s: moving its homes to other regions; see "waypoint home list"`, s.Name)
	if _, err = a.changeHomes(ctx, change); err != nil {
		return err
	}
	return a.sayHalts(ctx)
}

// checkHeirs refuses to give a region's homes to one that is halted, even if it has had nothing to decide.
func (a *Admin) checkHeirs(ctx context.Context, m *topology.Map, vacate topology.HomeChange) error {
	next, err := m.Scopes.ProposeHomes(vacate, m)
	if err != nil {
		return control.RefusedError(err.Error())
	}
	others, err := a.surveyOthers(ctx, m.Regions[vacate.Region].Name)
	for _, r := range others {
		inherits := slices.ContainsFunc(m.Scopes.LatestHomes().Rules(m), func(rule topology.Home) bool {
			return rule.Region == vacate.Region && next.LatestHomes().Of(rule.Set, rule.Prefix, m).Region == r.Index
		})
		if err == nil && inherits && r.any(func(node *control.Report) bool {
			return node.Vitals.Scopes.HaltedAt != 0 || len(node.Vitals.Scopes.Halted) > 0
		}) {
			return control.RefusedError(fmt.Sprintf("its homes would move to %q, whose decisions are halted; once the longest hold has ended, run `waypoint home resume` first", r.Name))
		}
	}
	return err
}

// checkPlanned is control.CheckRetirement for a region that runs. A scope that is being
// given to it counts too.
func checkPlanned(m *topology.Map, r stamp.Region) error {
	if change := m.Scopes.Current().Change; change.Regions != topology.Everywhere && change.Regions.Has(r) {
		return control.RefusedError(m.DescribeChange())
	}
	return control.CheckRetirement(m, r, false)
}

// awaitQuiet returns a cluster time since which the region has taken no write.
func (a *Admin) awaitQuiet(ctx context.Context, name string) (quietAt stamp.Time, err error) {
	var writes uint64
	var since time.Time
	err = a.watch(ctx, name, func(r region) (bool, error) {
		var sum uint64
		for _, report := range r.present {
			sum += report.Vitals.Writes
		}
		if sum != writes || since.IsZero() {
			writes, since, quietAt = sum, time.Now(), r.now()
			a.say("%s: waiting until clients have stopped writing there", name)
		}
		return time.Since(since) >= quietFor && a.allAnswer(r), r.checkServing()
	})
	return quietAt, err
}

// allAnswer reports whether every node with replicas does. One that has not heard of the
// closing could take a write at any time.
func (a *Admin) allAnswer(r region) bool {
	silent := r.silentHolder()
	if silent != "" {
		a.say("%s: waiting, since %s; start it, with or without its disk, or another node in its zone", r.Name, silent)
	}
	return silent == ""
}

func (r region) checkServing() error {
	if len(plan.Down(r.Groups, r.nodes)) > 0 {
		return fmt.Errorf("region %q has groups that do not serve, so its last writes may be nowhere else; if it is gone for good, add --gone", r.Name)
	}
	return nil
}

// awaitHeirs waits until every other region says that it has the writes of s up to t, and
// those of the regions that were retired before. It refuses if s cannot be spared.
func (a *Admin) awaitHeirs(ctx context.Context, s *control.State, t stamp.Time) error {
	began := time.Now()
	return poll(ctx, func() (bool, error) {
		heirs, err := a.surveyOthers(ctx, s.Name)
		if err != nil {
			return false, err
		}
		m, err := a.cluster(ctx)
		if err != nil {
			return false, err
		}
		if !m.Live(s.Index) {
			return true, nil
		}
		if err := checkPlanned(m, s.Index); err != nil {
			return false, err
		}
		if m.Decides(s.Index) { // another command has made it a home meanwhile
			return false, a.vacate(ctx, s)
		}
		for _, r := range heirs {
			if lack := r.lack(m, s.Index, t); lack != "" {
				if time.Since(began) > 2*lastStampWithin.Duration() {
					a.say("%s: waiting for region %q, which %s", s.Name, r.Name, lack)
				}
				return false, nil
			}
		}
		return true, nil
	})
}

// lack says why a region cannot yet stand in for the one that is to be retired, if it cannot.
func (r region) lack(m *topology.Map, leaving stamp.Region, t stamp.Time) string {
	if len(r.present) == 0 {
		return "does not answer" + ifGone(&r.Region)
	}
	if r.any(func(node *control.Report) bool { return node.Vitals.Scopes.Version.After(m.Scopes.Current().Version) }) {
		return "knows of a change of scopes"
	}
	for origin, from := range m.Regions {
		if origin := stamp.Region(origin); (origin == leaving || from != nil && from.Retired) && !r.holds(origin, t, topology.Replicas-1) {
			return fmt.Sprintf("does not have two copies of the writes of %q", from.Name)
		}
	}
	return ""
}
