package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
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
		a.say("%s: %d of %d groups have three replicas serving", name, r.Shards-r.short(), r.Shards)
		return r.short() == 0 && !r.Founding, nil
	})
}

const (
	// quietFor is how long a region must have taken no write before it is closed.
	quietFor = 2 * time.Second
	// lastStampWithin bounds how far a closed region's tokens can be ahead of the
	// clocks at its closing, with time for other regions to journal their watermarks.
	lastStampWithin = 2 * stamp.Second
)

// RetireRegion ends a region for good. One that runs must first be out of use,
// and its last writes must have reached the others. Gone is the operator's word
// that it will not be back, and that what only it holds may be lost.
func (a *Admin) RetireRegion(ctx context.Context, name string, gone bool) error {
	return a.retire(ctx, control.Command{Do: control.DoRetire, Region: name, WoundDown: !gone})
}

// AbandonRegion retires a region that is gone, though it was the last of some scope.
func (a *Admin) AbandonRegion(ctx context.Context, name string) error {
	return a.retire(ctx, control.Command{Do: control.DoRetire, Region: name, AbandonScopes: true})
}

func (a *Admin) retire(ctx context.Context, c control.Command) error {
	name := c.Region
	out, err := a.do(ctx, control.Command{Do: control.DoList})
	s := named(out.Regions, name)
	switch {
	case err != nil:
		return err
	case s == nil:
		return fmt.Errorf("there is no region %q", name)
	case out.Region == name:
		return fmt.Errorf("the node asked is in region %q itself; ask a node of a region that stays", name)
	case !s.Retired && c.WoundDown:
		if err := control.CheckRetirement(out.Map(), s.Index); err != nil {
			return err
		}
		if err := a.windDown(ctx, s); err != nil {
			return err
		}
	}
	if _, err := a.do(ctx, c); err != nil {
		return err
	}
	// A survey brings the news to each node that it calls.
	err = a.everyOther(ctx, name, func(region) bool { return true })
	if err == nil {
		a.say("%s: retired", name)
	}
	return err
}

// windDown closes a region that is out of use, and waits until the other regions
// cover every token that it gave.
func (a *Admin) windDown(ctx context.Context, s *control.State) error {
	if !s.Closed {
		if err := a.awaitQuiet(ctx, s.Name); err != nil {
			return err
		}
		if _, err := a.do(ctx, control.Command{Do: control.DoClose, Region: s.Name}); err != nil {
			return err
		}
	}
	var closedAt stamp.Time
	err := a.watch(ctx, s.Name, func(r region) (bool, error) {
		for _, report := range r.present {
			closedAt = max(closedAt, report.Vitals.Now)
		}
		return r.Closed && !r.any(func(node *control.Report) bool { return node.Versions[r.Index] < r.Version }), r.checkServing()
	})
	if err != nil {
		return err
	}
	a.say("%s: closed to clients; waiting until the other regions hold its last writes", s.Name)
	return a.everyOther(ctx, s.Name, func(r region) bool {
		// The cut does not wait for a group that is out.
		return r.checkServing() == nil && r.any(func(node *control.Report) bool { return node.Vitals.Cut[s.Index] >= closedAt+lastStampWithin })
	})
}

func (a *Admin) awaitQuiet(ctx context.Context, name string) error {
	var writes uint64
	var since time.Time
	return a.watch(ctx, name, func(r region) (bool, error) {
		var sum uint64
		for _, report := range r.present {
			sum += report.Vitals.Writes
		}
		if sum != writes || since.IsZero() {
			writes, since = sum, time.Now()
			a.say("%s: waiting until clients have stopped writing there", name)
		}
		return time.Since(since) >= quietFor, r.checkServing()
	})
}

func (r region) checkServing() error {
	if len(plan.Down(r.Groups, r.nodes)) > 0 {
		return fmt.Errorf("region %q has groups that do not serve, so its last writes may be nowhere else; if it is gone for good, add --gone", r.Name)
	}
	return nil
}

// any reports whether ok holds for one of the region's nodes that answer.
func (r region) any(ok func(*control.Report) bool) bool {
	for _, report := range r.present {
		if ok(report) {
			return true
		}
	}
	return false
}

// everyOther waits until ok holds for each region but one.
func (a *Admin) everyOther(ctx context.Context, name string, ok func(region) bool) error {
	regions, err := a.live(ctx)
	for _, s := range regions {
		if err != nil || s.Name == name {
			continue
		}
		err = a.watch(ctx, s.Name, func(r region) (bool, error) {
			if len(r.present) == 0 {
				a.say("%s: skipping region %q, which does not answer", name, s.Name)
			}
			return len(r.present) == 0 || ok(r), nil
		})
	}
	return err
}
