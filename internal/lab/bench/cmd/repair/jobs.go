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
}

type step func(context.Context, *rig) error

const struck, home = "us-east-1", "us-east"

var jobs = []job{
	{"steady", "does nothing for 8 s, for comparison", nil, func(ctx context.Context, _ *rig) error { return pause(ctx, 8*time.Second) }},
	{"restart", "restarts a node as planned", nil, command("restart", struck)},
	{"together", "restarts all nodes at once", nil, command("restart", "--together")},
	{"down", "leaves a killed node down for 8 s, for comparison; a job that starts it must follow", kill, func(ctx context.Context, _ *rig) error { return pause(ctx, 8*time.Second) }},
	{"crash", "starts a node that has just been killed", kill, thenReady(fault("restart", struck))},
	{"hour", "makes an hour's overwrites as fast as they are taken, and a third as many writes that expire", nil, passHour},
	{"compact", "waits for a checkpoint to end, after a flood of writes has begun one", beginCheckpoint, awaitCheckpoint(false)},
	{"worst", "is a crash just as a checkpoint has begun, when the journal is longest", then(beginCheckpoint, kill), thenReady(fault("restart", struck))},
	{"absence", "starts a node that was killed -away ago", thenAway(kill), thenReady(fault("restart", struck))},
	{"pause", "wakes a node that was frozen -away ago", thenAway(fault("pause", struck)), wake},
	{"rebuild", "starts a node with an empty disk", fault("kill", struck), thenReady(fault("wipe", struck))},
	{"drain", "moves a node's replicas to a new one; no job may strike it afterwards", addHeir, command("drain", struck)},
	{"region", "adds a region of three nodes, with no delay between the two", startRegion, addRegion},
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

func kill(ctx context.Context, r *rig) error {
	return cmp.Or(fault("kill", struck)(ctx, r), uncache(r.File().Nodes[0].Dir))
}

func then(first, second step) step {
	return func(ctx context.Context, r *rig) error {
		if err := first(ctx, r); err != nil {
			return err
		}
		return second(ctx, r)
	}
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

// passHour ends once all that it has written with a TTL has been freed.
func passHour(ctx context.Context, r *rig) error {
	writes := int(hourLasts.Seconds()) * *overwrites
	if err := r.keys.churn(ctx, writes); err != nil {
		return err
	}
	return r.await(ctx, func(i int, now *survey.Report) bool {
		return now.Expirations >= r.before[i].Expirations+uint64(writes/overwritesForEachBrief)
	})
}

func awaitCheckpoint(underWay bool) step {
	return func(ctx context.Context, r *rig) error {
		return r.await(ctx, func(i int, now *survey.Report) bool { return i > 0 || now.Compacting == underWay })
	}
}

func beginCheckpoint(ctx context.Context, r *rig) error {
	if err := awaitCheckpoint(false)(ctx, r); err != nil {
		return err
	}
	stop := r.keys.flood(ctx)
	return cmp.Or(awaitCheckpoint(true)(ctx, r), stop())
}
