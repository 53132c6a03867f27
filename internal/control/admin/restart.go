package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// rollCall is how long Restart waits for a silent node, before it goes on without.
const rollCall = 10 * time.Second

// SafeToStop returns nil if the named nodes can all be stopped now, and leave
// each of their groups with two replicas serving.
func (a *Admin) SafeToStop(ctx context.Context, names []string) error {
	batches, err := a.members(ctx, names)
	if err != nil {
		return err
	}
	for _, b := range batches {
		r, err := a.survey(ctx, b.region)
		if err != nil {
			return err
		}
		if err := r.safeToStop(b.names); err != nil {
			return fmt.Errorf("not safe to stop: %w", err)
		}
	}
	a.say("safe to stop")
	return nil
}

func (r region) safeToStop(names []string) error {
	stopping := map[topology.NodeID]bool{}
	for _, name := range names {
		m, ok := r.Member(name)
		stopping[m.ID] = ok
	}
	for shard, g := range r.Groups {
		rest, touched, moving := g, false, false
		for i, replica := range g {
			if stopping[replica.Holder.Node] || stopping[replica.Next.Node] {
				rest[i], touched = topology.Replica{}, true
			} else if replica.Next.Node != 0 {
				moving = true
			}
		}
		if copies := r.nodes.Copies(shard, rest); touched && copies < topology.Replicas-1 {
			return fmt.Errorf("shard %d in %s would have only %d of its 3 replicas serving", shard, r.Name, copies)
		} else if touched && r.nodes.Parted(shard, rest) {
			return fmt.Errorf("the other two replicas of shard %d in %s do not hear each other", shard, r.Name)
		} else if touched && moving {
			return fmt.Errorf("another replica of shard %d in %s is moving", shard, r.Name)
		}
	}
	// Two voters out cost only a pause in repairs, but a short wait avoids it.
	voters, staying := 0, 0
	for _, v := range r.Voters {
		if report := r.present[v.Name]; slices.Contains(names, v.Name) {
			voters++
		} else if report != nil && report.Voter == v.ID && report.CaughtUp {
			staying++
		}
	}
	if voters > 0 && staying < topology.Replicas-1 {
		return fmt.Errorf("the Raft group of %s would have only %d of its 3 voters", r.Name, staying)
	}
	return nil
}

// Restart restarts nodes in turn, each when that is safe: the named ones, or
// else all of one region, or else all. Those that have run longest go first, so
// a second run begins where an interrupted one ended. It fails in the end if some did not answer.
func (a *Admin) Restart(ctx context.Context, names []string, only string, byZone bool) error {
	due, skipped, err := a.choose(ctx, names, only, "restart")
	if err != nil {
		return err
	}
	// Each node checks again in its turn. Asking all first keeps a mistake from leaving half of them changed.
	if err := a.checkSuccessors(ctx, due, false); err != nil {
		return err
	}
	slices.SortStableFunc(due, func(x, y *control.Report) int { return cmp.Compare(y.Vitals.Uptime, x.Vitals.Uptime) })
	for total := len(due); len(due) > 0; {
		first := due[0]
		var turn []*control.Report
		due = slices.DeleteFunc(due, func(r *control.Report) bool {
			now := r == first || byZone && r.Region == first.Region && r.Zone == first.Zone
			if now {
				turn = append(turn, r)
			}
			return now
		})
		if err := a.restartTurn(ctx, turn, fmt.Sprintf("%d of %d", total-len(due), total)); err != nil {
			return err
		}
	}
	if len(skipped) > 0 {
		return fmt.Errorf("%q did not answer, and may still run as before; restart them by name, or drain them", skipped)
	}
	return nil
}

// choose returns the reports of the named nodes, or else of all in one region, or else of all, and the names of those that stay silent.
func (a *Admin) choose(ctx context.Context, names []string, only, verb string) (due []*control.Report, skipped []string, _ error) {
	batches, err := a.members(ctx, names)
	if err != nil {
		return nil, nil, err
	}
	if len(names) == 0 {
		regions, err := a.live(ctx)
		if err != nil {
			return nil, nil, err
		}
		for _, s := range regions {
			batches = append(batches, batch{region: s.Name})
		}
	}
	elsewhere := func(b batch) bool { return only != "" && b.region != only }
	if i := slices.IndexFunc(batches, elsewhere); i >= 0 && len(names) > 0 {
		return nil, nil, fmt.Errorf("%q is in region %q, not in %q; no node was changed", batches[i].names[0], batches[i].region, only)
	}
	batches = slices.DeleteFunc(batches, elsewhere)
	if len(batches) == 0 {
		return nil, nil, fmt.Errorf("there is nothing to %s in a region %q", verb, only)
	}
	for _, b := range batches {
		reports, silent, err := a.callRoll(ctx, b)
		if err != nil {
			return nil, nil, err
		}
		due, skipped = append(due, reports...), append(skipped, silent...)
	}
	return due, skipped, nil
}

func (a *Admin) checkSuccessors(ctx context.Context, due []*control.Report, together bool) error {
	for _, r := range due {
		if _, err := a.do(ctx, control.Command{Do: control.DoCheck, Region: r.Region, Nodes: []string{r.Name}, Together: together}); err != nil {
			return fmt.Errorf("no node was restarted: %w", err)
		}
	}
	return nil
}

// callRoll returns the reports of a batch's nodes, or of all its region's if it names none,
// and the names of those that stay silent.
func (a *Admin) callRoll(ctx context.Context, b batch) (reports []*control.Report, silent []string, err error) {
	began := time.Now()
	err = a.watch(ctx, b.region, func(r region) (bool, error) {
		names := b.names
		if names == nil {
			for _, n := range r.Nodes {
				names = append(names, n.Name)
			}
		}
		reports, silent = nil, nil
		for _, name := range names {
			if report := r.present[name]; report != nil {
				reports = append(reports, report)
			} else {
				silent = append(silent, name)
			}
		}
		if len(silent) > 0 {
			a.say("%s: waiting a little for %q to answer", r.Name, silent)
		}
		return len(silent) == 0 || time.Since(began) > rollCall, nil
	})
	return reports, silent, err
}

func (a *Admin) restartTurn(ctx context.Context, turn []*control.Report, progress string) error {
	var names []string
	for _, old := range turn {
		names = append(names, old.Name)
	}
	home, left := turn[0].Region, turn
	err := a.watch(ctx, home, func(r region) (bool, error) {
		unsafe := r.safeToStop(names)
		for unsafe == nil && len(left) > 0 {
			a.say("%s: restarting %q", progress, names)
			_, err := a.do(ctx, control.Command{Do: control.DoRestart, Region: home, Nodes: []string{left[0].Name}, Process: left[0].Process})
			switch {
			case errors.Is(err, control.ErrNeeded):
				unsafe = err
			case err != nil:
				return false, err
			default:
				left = left[1:]
			}
		}
		if unsafe != nil {
			a.say("%s: waiting to restart %q: %v", progress, names, unsafe)
		}
		return unsafe == nil, nil
	})
	if err != nil {
		return err
	}
	for _, old := range turn {
		if err := a.awaitReturn(ctx, old, nil); err != nil {
			return fmt.Errorf("%q was stopped and does not serve yet, so look at its log: %w", old.Name, err)
		}
	}
	a.say("%s: %q ready", progress, names)
	return nil
}

// awaitReturn waits until a new process is ready in place of the old. One that is
// replaying its journal answers meanwhile, so a long silence means that it has ended.
// An order that the old one may have missed is repeated for as long as that answers.
func (a *Admin) awaitReturn(ctx context.Context, old *control.Report, order *control.Command) error {
	heard := time.Now()
	return a.watch(ctx, old.Region, func(r region) (bool, error) {
		now := r.present[old.Name]
		if now != nil {
			heard = time.Now()
		} else if time.Since(heard) > patience {
			return false, fmt.Errorf("it has been silent for %v", patience)
		}
		if now != nil && now.Process == old.Process && order != nil {
			_, err := a.do(ctx, *order)
			return false, err
		}
		return now != nil && now.Process != old.Process && now.Ready, nil
	})
}
