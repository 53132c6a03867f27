package faults

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

// aborts says which of the benchmark's bookings a fault may abort.
type aborts int

const (
	noAborts aborts = iota
	movedMayAbort
	// anyMayAbort is for an outage. The benchmark then leaves out its final
	// check, which needs every shard to answer.
	anyMayAbort
)

// startBookings is startLoad with "waypoint bench" beside it, for at least so long.
func (r *rig) startBookings(d time.Duration, allowed aborts) *load {
	r.t.Helper()
	args := []string{
		"bench", "run", "--dir", r.dir, "--json", "--rate", "1500", "--keys", "500",
		"--warmup", "0s", "--duration", (d + 2*time.Second).Truncate(time.Second).String(),
	}
	// The Go client's two ways of routing are shared out among the tests.
	args = append(args, "--routing", []string{"nearest", "direct"}[len(r.t.Name())%2])
	if allowed != anyMayAbort {
		args = append(args, "--verify")
	}
	if r.keysDir != "" {
		args = append(args, "--key-dir", r.keysDir)
	}
	reads := func() (sum uint64) {
		for _, n := range r.file.Nodes {
			sum += r.status(n).Counters.Reads
		}
		return sum
	}
	before := reads()
	var out, progress bytes.Buffer
	cmd := exec.CommandContext(r.t.Context(), r.binary, args...)
	cmd.Stdout, cmd.Stderr = &out, &progress
	r.must(cmd.Start())
	// The fares are loaded before any fault, since the benchmark ends if they cannot be.
	r.eventually("the bookings begin", func() bool { return reads() > before+100 })
	l := r.startLoad()
	l.bookings = func() {
		r.t.Helper()
		err := cmd.Wait()
		var s report.Summary
		if json.Unmarshal(out.Bytes(), &s) != nil {
			r.t.Errorf("waypoint bench: %v\n%s", err, &progress)
			return
		}
		r.t.Logf("waypoint bench: %d operations, %d wrong, %d refused, %d of %d bookings aborted; booking p99 %.0f ms",
			s.Reads+s.Writes, s.Wrong, s.Refusals, s.Aborted, s.Of(report.Booking).Count, s.Of(report.Booking).P99)
		if err != nil || allowed == noAborts && s.Aborted > 0 || allowed == movedMayAbort && s.Aborted > s.AbortedMoved {
			r.t.Errorf("waypoint bench failed (%v): %+v\n%v\n%+v", err, s.Counts, s.Notes, s.Verdict)
		}
	}
	return l
}
