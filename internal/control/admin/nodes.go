package admin

import (
	"context"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/plan"
)

// Add waits until the named nodes have joined and their regions are balanced.
// It also ends a drain of them.
func (a *Admin) Add(ctx context.Context, names []string) error {
	var batches []batch
	err := poll(ctx, func() (done bool, err error) {
		var unknown []string
		batches, unknown, err = a.locate(ctx, names)
		if err == nil && len(unknown) > 0 {
			a.say("waiting for %q to join; start each with \"waypoint serve --join\"", unknown)
		}
		return len(unknown) == 0, err
	})
	if err != nil {
		return err
	}
	for _, b := range batches {
		if _, err := a.do(ctx, control.Command{Do: control.DoUndrain, Region: b.region, Nodes: b.names}); err != nil {
			return err
		}
		if err := a.watch(ctx, b.region, func(r region) (bool, error) { return a.balanced(r, b.names), nil }); err != nil {
			return err
		}
	}
	return nil
}

func (a *Admin) balanced(r region, names []string) bool {
	for _, name := range names {
		if m, member := r.Member(name); !member || r.present[name] == nil || slices.Contains(r.Draining, m.ID) {
			a.say("%s: waiting for %q to report", r.Name, name)
			return false
		}
	}
	// The leader waits a little for more nodes, so look ahead to its plan.
	if left := plan.Retarget(r.Target, r.Groups, r.nodes, true).Remaining(r.Groups); left > 0 {
		a.say("%s: %d replicas to move%s", r.Name, left, r.obstacle())
		return false
	}
	for _, name := range names {
		if m, _ := r.Member(name); r.Replicas(m.ID) > 0 {
			a.say("%s: %q holds %d replicas", r.Name, name, r.Replicas(m.ID))
		} else {
			a.say("%s: %q is a spare, until a node dies or spares in three zones make a replica set", r.Name, name)
		}
	}
	return true
}

// Drain moves every replica and vote off the named nodes. Once stopped, they leave
// the map. One that comes back gets no replica until Add names it.
func (a *Admin) Drain(ctx context.Context, names []string) error {
	batches, err := a.members(ctx, names)
	if err != nil {
		return err
	}
	for _, b := range batches {
		if _, err := a.do(ctx, control.Command{Do: control.DoDrain, Region: b.region, Nodes: b.names}); err != nil {
			return err
		}
		if err := a.watch(ctx, b.region, func(r region) (bool, error) { return a.drained(r, b.names), nil }); err != nil {
			return err
		}
	}
	return nil
}

func (a *Admin) drained(r region, names []string) bool {
	replicas, votes := 0, 0
	for _, name := range names {
		if m, ok := r.Member(name); ok {
			replicas += r.Replicas(m.ID)
		}
		if r.Votes(name) {
			votes++
		}
	}
	switch {
	case replicas > 0:
		a.say("%s: %d replicas to move%s", r.Name, replicas, r.obstacle())
	case votes > 0:
		a.say("%s: waiting for other nodes to join the Raft group", r.Name)
	default:
		a.say("%s: %q drained, and may be stopped", r.Name, names)
	}
	return replicas+votes == 0
}
