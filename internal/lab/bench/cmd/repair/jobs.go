package main

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// job is timed from the start of its act to the end. Both its steps run under the load, and prepare may be nil.
type job struct {
	name, help   string
	prepare, act step
	// lead is how long prepare takes, unless nil, and forEachGB how long the load allows act.
	lead      *time.Duration
	forEachGB time.Duration
}

type step func(context.Context, *rig) error

const struck, home = "us-east-1", "us-east"

var jobs = []job{
	{"steady", "does nothing for 8 s, for comparison", nil, func(ctx context.Context, _ *rig) error { return pause(ctx, 8*time.Second) }, nil, 0},
	{"restart", "restarts a node as planned", nil, command("restart", struck), nil, 0},
	{"together", "restarts all nodes at once", nil, command("restart", "--together"), nil, 0},
	{"down", "leaves a killed node down for 8 s, for comparison; a job that starts it must follow", kill, func(ctx context.Context, _ *rig) error { return pause(ctx, 8*time.Second) }, nil, 0},
	{"crash", "starts a node that has just been killed", kill, thenReady(fault("restart", struck)), nil, 7 * time.Second},
	{"absence", "starts a node that was killed -away ago", thenAway(kill), thenReady(fault("restart", struck)), away, 10 * time.Second},
	{"pause", "wakes a node that was frozen -away ago", thenAway(fault("pause", struck)), wake, away, 10 * time.Second},
	{"rebuild", "starts a node with an empty disk", fault("kill", struck), thenReady(fault("wipe", struck)), nil, 10 * time.Second},
	{"drain", "moves a node's replicas to a new one; no job may strike it afterwards", addHeir, command("drain", struck), nil, 10 * time.Second},
	{"region", "adds a region of three nodes, with no delay between the two", startRegion, addRegion, nil, 20 * time.Second},
	{"healing", "joins two regions that were cut apart -away ago", thenAway(fault("cut", home)), heal, away, 5 * time.Second},
	{"expiry", "lets a million keys expire at once", loadExpiring, awaitExpiry, new(expireAfter), 0},
}

// length is that of the job's load.
func (j job) length() time.Duration {
	length := 12*time.Second + time.Duration(*allowance*float64(j.forEachGB)*float64(*keyCount**valueBytes)/1e9)
	if j.lead != nil {
		length += *j.lead * 5 / 4
	}
	return length.Round(time.Second)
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

func kill(ctx context.Context, r *rig) error {
	return cmp.Or(fault("kill", struck)(ctx, r), uncache(r.File().Nodes[0].Dir))
}

func thenAway(first step) step {
	return func(ctx context.Context, r *rig) error { return cmp.Or(first(ctx, r), pause(ctx, *away)) }
}

func thenReady(first step) step {
	return func(ctx context.Context, r *rig) error { return cmp.Or(first(ctx, r), r.WaitReady(ctx)) }
}

// wake ends once the node's replicas all serve, with what was written while it was frozen.
func wake(ctx context.Context, r *rig) error {
	woken := stamp.Of(time.Now())
	return cmp.Or(fault("resume", struck)(ctx, r), r.await(ctx, func(_ int, now *survey.Report) bool {
		return now.Now > woken && !slices.ContainsFunc(now.Replicas, func(s replica.Status) bool { return !s.Serving })
	}))
}

// heal ends once every node shows all that the other region wrote during the cut.
func heal(ctx context.Context, r *rig) error {
	healed := r.reports(ctx)[0].Now
	return cmp.Or(fault("heal")(ctx, r), r.await(ctx, func(i int, now *survey.Report) bool {
		return now.Cut[1-i/3] >= healed
	}))
}

const expiring, expireAfter = 1_000_000, 45 * time.Second

func loadExpiring(ctx context.Context, r *rig) error {
	at := time.Now().Add(expireAfter)
	return cmp.Or(r.keys.writeExpiring(ctx, expiring, at), pause(ctx, time.Until(at)))
}

func awaitExpiry(ctx context.Context, r *rig) error {
	return r.await(ctx, func(i int, now *survey.Report) bool { return now.Expirations >= r.before[i].Expirations+expiring })
}
