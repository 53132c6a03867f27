package main

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

// job is timed from the start of its act to the end. Both its steps run under the load, and prepare may be nil.
type job struct {
	name, help   string
	prepare, act step
}

type step func(context.Context, *rig) error

const struck, home = "us-east-1", "us-east"

var jobs = []job{
	{"steady", "does nothing for 15 s, for comparison", nil, func(ctx context.Context, _ *rig) error { return pause(ctx, 15*time.Second) }},
	{"restart", "restarts a node as planned", nil, command("restart", struck)},
	{"together", "restarts all nodes at once", nil, command("restart", "--together")},
	{"crash", "starts a node that has just been killed", fault("kill", struck), thenReady(fault("restart", struck))},
	{"absence", "starts a node that was killed -away ago", thenAway(fault("kill", struck)), thenReady(fault("restart", struck))},
	{"rebuild", "starts a node with an empty disk", fault("kill", struck), thenReady(fault("wipe", struck))},
	{"healing", "joins two regions that were cut apart -away ago", thenAway(fault("cut", home)), heal},
	{"expiry", "lets a million keys expire at once", loadExpiring, awaitExpiry},
}

func jobsNamed(names []string) (chosen []job, ok bool) {
	for _, name := range names {
		i := slices.IndexFunc(jobs, func(j job) bool { return j.name == name })
		if i < 0 || name == "healing" && *regions != 2 {
			return nil, false
		}
		chosen = append(chosen, jobs[i])
	}
	return chosen, len(chosen) > 0
}

func pause(ctx context.Context, d time.Duration) error {
	ctxtime.Sleep(ctx, d)
	return ctx.Err()
}

func thenAway(first step) step {
	return func(ctx context.Context, r *rig) error { return cmp.Or(first(ctx, r), pause(ctx, *away)) }
}

func thenReady(first step) step {
	return func(ctx context.Context, r *rig) error { return cmp.Or(first(ctx, r), r.WaitReady(ctx)) }
}

// heal ends once every node shows all that the other region wrote during the cut.
func heal(ctx context.Context, r *rig) error {
	healed := r.reports(ctx)[0].Now
	return cmp.Or(fault("heal")(ctx, r), r.await(ctx, func(i int, now *survey.Report) bool {
		return now.Cut[1-i/3] >= healed
	}))
}

const expiring = 1_000_000

func loadExpiring(ctx context.Context, r *rig) error {
	at := time.Now().Add(time.Minute)
	return cmp.Or(r.keys.writeExpiring(ctx, expiring, at), pause(ctx, time.Until(at)))
}

func awaitExpiry(ctx context.Context, r *rig) error {
	return r.await(ctx, func(i int, now *survey.Report) bool { return now.Expirations >= r.before[i].Expirations+expiring })
}
