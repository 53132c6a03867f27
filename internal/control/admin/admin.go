// Package admin holds the operator's procedures. Each is a loop that looks at
// the cluster, sends a command that is harmless to repeat, and waits. They keep
// nothing of their own, so each may be interrupted and run again.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

const (
	pollEvery = 250 * time.Millisecond
	// patience covers a restart of the node that is asked, or an election.
	patience = time.Minute
)

// Admin runs procedures against one cluster.
type Admin struct {
	// Do sends a command to any node.
	Do func(context.Context, control.Command) (control.Outcome, error)
	// Out gets a line whenever there is progress.
	Out io.Writer

	reached bool
	said    string
}

func (a *Admin) say(format string, args ...any) {
	if line := fmt.Sprintf(format, args...); line != a.said {
		a.said = line
		fmt.Fprintln(a.Out, line)
	}
}

// do tries again after passing trouble, but not if no node has ever answered.
func (a *Admin) do(ctx context.Context, c control.Command) (out control.Outcome, err error) {
	start := time.Now()
	err = poll(ctx, func() (_ bool, err error) {
		out, err = a.Do(ctx, c)
		_, refused := errors.AsType[control.RefusedError](err)
		if err == nil || refused || !a.reached || time.Since(start) > patience {
			a.reached = a.reached || err == nil
			return true, err
		}
		if time.Since(start) > 4*pollEvery && ctx.Err() == nil {
			a.say("trying again: %v", err)
		}
		return false, nil
	})
	return out, err
}

// poll calls step until it is done or fails.
func poll(ctx context.Context, step func() (done bool, err error)) error {
	for {
		done, err := step()
		if ctx.Err() != nil {
			return errors.New("interrupted; the same command carries on from here")
		} else if done || err != nil {
			return err
		}
		ctxtime.Sleep(ctx, pollEvery)
	}
}

// region is one region's State, with what its nodes said just now.
type region struct {
	*control.State
	present control.Present
	nodes   plan.Nodes
	// cluster is the map of the node that was asked, once they had answered.
	cluster *topology.Map
}

func (a *Admin) survey(ctx context.Context, name string) (region, error) {
	out, err := a.do(ctx, control.Command{Do: control.DoSurvey, Region: name})
	if err != nil {
		return region{}, err
	}
	s := named(out.Regions, name)
	if s == nil {
		return region{}, fmt.Errorf("the node's answer lacks region %q", name)
	}
	return region{s, out.Present, plan.Index(s.Planned(out.Present)), out.Map()}, nil
}

// watch surveys a region until step is done.
func (a *Admin) watch(ctx context.Context, name string, step func(region) (done bool, err error)) error {
	return poll(ctx, func() (bool, error) {
		r, err := a.survey(ctx, name)
		if err != nil {
			return false, err
		}
		return step(r)
	})
}

func named(list []*control.State, name string) *control.State {
	if i := slices.IndexFunc(list, func(s *control.State) bool { return s.Name == name }); i >= 0 {
		return list[i]
	}
	return nil
}

// live lists the regions that are not retired.
func (a *Admin) live(ctx context.Context) ([]*control.State, error) {
	out, err := a.do(ctx, control.Command{Do: control.DoList})
	return slices.DeleteFunc(out.Regions, func(s *control.State) bool { return s.Retired }), err
}

// batch is some nodes of one region.
type batch struct {
	region string
	names  []string
}

// locate sorts names by region, and returns apart those that no region has. A region still
// has a node that was drained and has left.
func (a *Admin) locate(ctx context.Context, names []string) (batches []batch, unknown []string, err error) {
	regions, err := a.live(ctx)
	unknown = slices.Clone(names)
	for _, s := range regions {
		b := batch{region: s.Name}
		for _, name := range names {
			if _, member := s.Member(name); member || slices.Contains(s.Forgotten, name) && !anyHas(regions, name) {
				b.names = append(b.names, name)
			}
		}
		unknown = slices.DeleteFunc(unknown, func(name string) bool { return slices.Contains(b.names, name) })
		if b.names != nil {
			batches = append(batches, b)
		}
	}
	return batches, unknown, err
}

func anyHas(regions []*control.State, name string) bool {
	return slices.ContainsFunc(regions, func(s *control.State) bool {
		_, member := s.Member(name)
		return member
	})
}

// members is locate for names that must all be known.
func (a *Admin) members(ctx context.Context, names []string) ([]batch, error) {
	batches, unknown, err := a.locate(ctx, names)
	if err == nil && len(unknown) > 0 {
		err = fmt.Errorf("the cluster has no node named %q", unknown[0])
	}
	return batches, err
}

// short counts the groups that have fewer than three replicas serving.
func (r region) short() (groups int) {
	for shard, g := range r.Groups {
		if r.nodes.Copies(shard, g) < len(g) {
			groups++
		}
	}
	return groups
}

func (r region) leader() string {
	for name, report := range r.present {
		if report.Leading {
			return name
		}
	}
	return ""
}

// obstacle says what may be holding moves up, as the end of a sentence.
func (r region) obstacle() string {
	if r.leader() == "" {
		return "; the region has no leader"
	}
	for _, n := range r.Nodes {
		if r.present[n.Name] == nil && r.nodes.Irreplaceable(n.ID, r.Groups) {
			return fmt.Sprintf("; %q does not answer, and no node can take its place: start it, or another in zone %q or a new one", n.Name, n.Zone)
		}
	}
	for _, n := range r.Nodes {
		if slices.Contains(r.Draining, n.ID) && r.Target.Load()[n.ID] > 0 && r.nodes.Irreplaceable(n.ID, r.Groups) {
			return fmt.Sprintf("; no node can take the place of %q: start one in zone %q or a new one", n.Name, n.Zone)
		}
		for shard, g := range r.Groups {
			if _, _, has := g.Find(n.ID); !has && slices.Contains(r.Target[shard][:], n.ID) && !r.nodes.HasRoom(n.ID, g, 1) {
				return fmt.Sprintf("; %q has no memory for more replicas", n.Name)
			}
		}
	}
	if silent := r.silentHolder(); silent != "" {
		return "; " + silent
	}
	return ""
}
