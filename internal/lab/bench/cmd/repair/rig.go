package main

import (
	"context"
	"fmt"
	"os/exec"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

type rig struct {
	*dev.Cluster
	keys *keys
	// before has each node's report from the start of the job.
	before []survey.Report
	// repaired is the node whose keys are checked in the end.
	repaired  clusterfile.Node
	added     []clusterfile.Node
	processes []*exec.Cmd
}

const pollEvery = 50 * time.Millisecond

func fault(action string, targets ...string) step {
	return func(ctx context.Context, r *rig) error {
		return r.Apply(ctx, dev.Fault{Action: action, Targets: targets})
	}
}

func (r *rig) command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, *program, append(args, "--dir", r.Dir())...)
}

func command(args ...string) step {
	return func(ctx context.Context, r *rig) error {
		if out, err := r.command(ctx, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
}

// reports has a zero one for a node that does not answer.
func (r *rig) reports(ctx context.Context) (all []survey.Report) {
	for _, n := range r.File().Nodes {
		own, _ := survey.Plain().Report(ctx, n.HTTP)
		all = append(all, own)
	}
	return all
}

// await waits until something holds of every node.
func (r *rig) await(ctx context.Context, holds func(node int, now *survey.Report) bool) error {
	for {
		done := true
		for i, now := range r.reports(ctx) {
			done = done && holds(i, &now)
		}
		if done || pause(ctx, pollEvery) != nil {
			return ctx.Err()
		}
	}
}
