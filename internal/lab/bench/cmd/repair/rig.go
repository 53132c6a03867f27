package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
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

// bookings starts the checked workload, and returns once that is measuring.
func (r *rig) bookings(ctx context.Context, length time.Duration) (began time.Time, wait func() (report.Summary, error), err error) {
	began = time.Now().Add(5 * time.Second).Truncate(time.Second)
	cmd := r.command(ctx, "bench", "--json", "--quiet", "--duration", length.String(), "--keys", "50000", "--start", fmt.Sprint(began.Unix()),
		"--value-size", fmt.Sprint(*valueBytes), "--rate", fmt.Sprint(*rate*len(r.File().Nodes)))
	var out, complaints bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &complaints
	if err := cmd.Start(); err != nil {
		return began, nil, err
	}
	return began, func() (s report.Summary, _ error) {
		ended := cmd.Wait()
		if json.Unmarshal(out.Bytes(), &s) != nil {
			return s, fmt.Errorf("the workload gave no report: %w: %s", ended, &complaints)
		}
		return s, nil
	}, pause(ctx, time.Until(began))
}

const header = "job        node GB  seconds  copied MB  stood still ms  booking p99 ms  slowest read ms  refused  aborted  wrong"

// measure prints a row under the header.
func (r *rig) measure(ctx context.Context, j job) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopWrites := r.keys.overwrite(ctx)
	loaded, awaitBookings, err := r.bookings(ctx, j.length())
	if r.before = r.reports(ctx); err == nil && j.prepare != nil {
		err = j.prepare(ctx, r)
	}
	began := time.Now()
	if err == nil {
		err = j.act(ctx, r)
	}
	took := time.Since(began)
	if err = errors.Join(err, pause(ctx, 2*time.Second), stopWrites()); err != nil {
		return err
	}
	after := r.reports(ctx)
	peer := &after[1]
	s, err := awaitBookings()
	if err != nil {
		return err
	}
	var copied uint64
	var stood time.Duration
	for i, now := range after {
		if now.Started.IsZero() {
			continue
		}
		if old := &r.before[i]; old.Started.Equal(now.Started) {
			now.Counters.CopiedBytes, now.Stalled = now.Counters.CopiedBytes-old.Counters.CopiedBytes, now.Stalled-old.Stalled
		}
		copied, stood = copied+now.Counters.CopiedBytes, max(stood, now.Stalled.Duration())
	}
	second := func(after time.Duration) int { return min(int((began.Sub(loaded) + after).Seconds()), len(s.Timeline)) }
	p99, slowest := latencies(s.Timeline[second(0):second(took+2*time.Second)])
	fmt.Printf("%-9s %8.2f %8.2f %10d %15d %15.1f %16.1f %8d %8d %6d\n", j.name, float64(peer.MemoryBytes-peer.LogBytes)/1e9, took.Seconds(),
		copied/1e6, stood.Milliseconds(), p99, slowest, s.Refusals, s.Aborted, s.Wrong)
	if over := began.Sub(loaded) + took - j.length(); over > 0 {
		fmt.Printf("  (the bookings ended %.0f s before it)\n", over.Seconds())
	}
	if s.Wrong > 0 {
		return fmt.Errorf("wrong answers: %v", s.Notes)
	}
	return nil
}

// latencies returns the booking p99 of the median second, and the slowest read of any.
func latencies(seconds []report.Moment) (p99, slowest float64) {
	all := []float64{0}
	for _, second := range seconds {
		all, slowest = append(all, second.BookingP99), max(slowest, second.ReadMax)
	}
	slices.Sort(all)
	return all[len(all)/2], slowest
}
