package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// AddRegion lets a new region's nodes found it, and waits until it serves.
func (a *Admin) AddRegion(ctx context.Context, name string) error {
	if _, err := a.live(ctx); err != nil {
		return err
	}
	if _, err := a.do(ctx, control.Command{Do: control.DoInvite, Region: name}); err != nil {
		return err
	}
	err := poll(ctx, func() (bool, error) {
		regions, err := a.live(ctx)
		if err == nil && named(regions, name) == nil {
			a.say("%s: waiting for nodes in three zones; start each with \"waypoint serve --region %s --join\"", name, name)
			return false, nil
		}
		return true, err
	})
	if err != nil {
		return err
	}
	return a.awaitServing(ctx, name)
}

func (a *Admin) awaitServing(ctx context.Context, name string) error {
	return a.watch(ctx, name, func(r region) (bool, error) {
		a.say("%s: %d of %d groups have three seats serving", name, r.Shards-r.short(), r.Shards)
		return r.short() == 0 && !r.Founding, nil
	})
}

// quietFor is how long a region must have taken no write before it is retired.
const quietFor = 2 * time.Second

// RetireRegion ends a region for good. One that runs must first be out of use,
// and its last writes must have reached the others. Gone is the operator's word
// that it will not be back, and that what only it holds may be lost.
func (a *Admin) RetireRegion(ctx context.Context, name string, gone bool) error {
	out, err := a.do(ctx, control.Command{Do: control.DoList})
	s := named(out.Regions, name)
	switch {
	case err != nil:
		return err
	case s == nil:
		return fmt.Errorf("there is no region %q", name)
	case out.Region == name:
		return fmt.Errorf("the node asked is in region %q itself; ask a node of a region that stays", name)
	case !s.Retired && !gone:
		if err := a.awaitQuiet(ctx, name); err != nil {
			return err
		}
	}
	if _, err := a.do(ctx, control.Command{Do: control.DoRetire, Region: name}); err != nil {
		return err
	}
	// A survey brings the news to each node that it calls.
	err = a.everyOther(ctx, name, func(*control.Report) bool { return true })
	if err == nil {
		a.say("%s: retired", name)
	}
	return err
}

func (a *Admin) awaitQuiet(ctx context.Context, name string) error {
	var writes uint64
	var since time.Time
	var until stamp.Time
	delivered := false
	return a.watch(ctx, name, func(r region) (bool, error) {
		if len(plan.Down(r.Groups, r.nodes)) > 0 {
			return false, fmt.Errorf("region %q has groups that do not serve, so its last writes may be nowhere else; if it is gone for good, add --gone", name)
		}
		var sum uint64
		var now stamp.Time
		for _, report := range r.present {
			sum, now = sum+report.Vitals.Writes, max(now, report.Vitals.Now)
		}
		switch {
		case sum != writes || since.IsZero():
			writes, since, until, delivered = sum, time.Now(), now, false
			a.say("%s: waiting until clients have stopped writing there", name)
		case delivered:
			return true, nil
		case time.Since(since) >= quietFor:
			a.say("%s: waiting until the other regions hold its last writes", name)
			delivered = true
			return false, a.everyOther(ctx, name, func(other *control.Report) bool { return other.Vitals.Cut[r.Index] >= until })
		}
		return false, nil
	})
}

// everyOther waits until each region but one has a node for which ok holds.
func (a *Admin) everyOther(ctx context.Context, name string, ok func(*control.Report) bool) error {
	regions, err := a.live(ctx)
	for _, s := range regions {
		if err != nil || s.Name == name {
			continue
		}
		err = a.watch(ctx, s.Name, func(r region) (bool, error) {
			if len(r.present) == 0 {
				a.say("%s: skipping region %q, which does not answer", name, s.Name)
			}
			return len(r.present) == 0 || slices.ContainsFunc(slices.Collect(maps.Values(r.present)), ok), nil
		})
	}
	return err
}
