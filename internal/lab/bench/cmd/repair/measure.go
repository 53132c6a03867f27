package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// load fills the nodes, and says what that took.
func (r *rig) load(ctx context.Context) error {
	began := time.Now()
	if err := r.keys.load(ctx); err != nil {
		return err
	}
	peer, keys := r.reports(ctx)[1], float64(*keyCount)
	fmt.Printf("loading %d keys took %.1f s; each took a node %.2f µs of CPU, and %.0f B of memory\n",
		*keyCount, time.Since(began).Seconds(), float64(peer.Worked)/keys, float64(peer.MemoryBytes-peer.LogBytes)/keys)
	return nil
}

// bookings starts the checked workload, and returns once that is measuring.
func (r *rig) bookings(ctx context.Context) (began time.Time, stop func() (report.Summary, error), err error) {
	const longest = time.Hour
	began = time.Now().Add(4 * time.Second).Truncate(time.Second)
	cmd := r.command(ctx, "bench", "--json", "--quiet", "--duration", longest.String(), "--keys", "50000", "--start", fmt.Sprint(began.Unix()),
		"--value-size", fmt.Sprint(*valueBytes), "--rate", fmt.Sprint(*rate*len(r.File().Nodes)))
	var out, complaints bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &complaints
	if err := cmd.Start(); err != nil {
		return began, nil, err
	}
	return began, func() (s report.Summary, _ error) {
		ended := errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait())
		if json.Unmarshal(out.Bytes(), &s) != nil {
			return s, fmt.Errorf("the workload gave no report: %w: %s", ended, &complaints)
		}
		return s, nil
	}, pause(ctx, time.Until(began))
}

const header = "job       node GB  disk GB  seconds  first shard  CPU s  copied MB  stood still ms  booking p99 ms  worst second  slowest read ms  refused  aborted  wrong"

// The seconds of a job count until aftermath past its end, and the bookings go on until all of those have ended.
const aftermath, lastBookings = 2 * time.Second, 2 * time.Second

// measure prints a row under the header.
func (r *rig) measure(ctx context.Context, j job) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopWrites := r.keys.overwrite(ctx)
	loaded, stopBookings, err := r.bookings(ctx)
	if r.before = r.reports(ctx); err == nil && j.prepare != nil {
		err = j.prepare(ctx, r)
	}
	work := r.timeWork(ctx)
	began, firstShard := time.Now(), r.timeFirstShard(ctx)
	if err == nil {
		err = j.act(ctx, r)
	}
	took, first, worked := time.Since(began), firstShard(), work()
	if err = errors.Join(err, pause(ctx, aftermath+lastBookings), stopWrites()); err != nil {
		return err
	}
	after := r.reports(ctx)
	s, err := stopBookings()
	if err != nil {
		return err
	}
	second := func(after time.Duration) int { return min(int((began.Sub(loaded) + after).Seconds()), len(s.Timeline)) }
	var refused, aborted int64
	for _, m := range s.Timeline[:second(took+aftermath)] {
		refused, aborted = refused+m.Refusals, aborted+m.Aborted
	}
	peer := &after[1]
	copied, stood := r.since(after)
	p99, worst, slowest := latencies(s.Timeline[second(0):second(took+aftermath)])
	fmt.Printf("%-8s %8.2f %8.2f %8.2f %12.2f %6.1f %10d %15d %15.1f %13.1f %16.1f %8d %8d %6d\n", j.name, float64(peer.MemoryBytes-peer.LogBytes)/1e9,
		float64(after[0].JournalBytes)/1e9, took.Seconds(), min(first, took).Seconds(), worked.Seconds(), copied/1e6, stood.Milliseconds(), p99, worst, slowest, refused, aborted, s.Wrong)
	if s.Wrong > 0 {
		return fmt.Errorf("wrong answers: %v", s.Notes)
	}
	return nil
}

// timeFirstShard watches the repaired node. Its result tells how long it was until some replica there served.
func (r *rig) timeFirstShard(ctx context.Context) func() time.Duration {
	ctx, stop := context.WithCancel(ctx)
	began, took, addr := time.Now(), make(chan time.Duration), r.repaired.HTTP
	go func() {
		for {
			now, _ := survey.Plain().Report(ctx, addr)
			if slices.ContainsFunc(now.Replicas, func(s replica.Status) bool { return s.Serving }) || pause(ctx, pollEvery) != nil {
				took <- time.Since(began)
				return
			}
		}
	}()
	return func() time.Duration {
		stop()
		return <-took
	}
}

// timeWork's result tells how much processor time the repaired node has used since, its calls included.
func (r *rig) timeWork(ctx context.Context) func() time.Duration {
	before, _ := survey.Plain().Report(ctx, r.repaired.HTTP)
	return func() time.Duration {
		now, _ := survey.Plain().Report(ctx, r.repaired.HTTP)
		if now.Started.Equal(before.Started) {
			now.Worked -= before.Worked
		}
		return now.Worked.Duration()
	}
}

// since returns what the nodes have copied during the job, and the longest that one has stood still in all.
func (r *rig) since(after []survey.Report) (copied uint64, stood time.Duration) {
	for i, now := range after {
		if old := &r.before[i]; !now.Started.IsZero() && old.Started.Equal(now.Started) {
			now.Counters.CopiedBytes, now.Stalled = now.Counters.CopiedBytes-old.Counters.CopiedBytes, now.Stalled-old.Stalled
		}
		copied, stood = copied+now.Counters.CopiedBytes, max(stood, now.Stalled.Duration())
	}
	return copied, stood
}

// latencies returns the booking p99 of the median second and of the worst, and the slowest read of any.
func latencies(seconds []report.Moment) (p99, worst, slowest float64) {
	all := []float64{0}
	for _, second := range seconds {
		all, slowest = append(all, second.BookingP99), max(slowest, second.ReadMax)
	}
	slices.Sort(all)
	return all[len(all)/2], all[len(all)-1], slowest
}
