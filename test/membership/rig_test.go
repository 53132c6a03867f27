package membership

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/lab/launch"
)

var (
	rate = flag.Int("rate", 1000, "operations a second")
	keys = flag.Int("keys", 5000, "fares to preload")
	calm = flag.Duration("calm", 0, "measure this long before each story, for comparison")
)

const (
	patience = 2 * time.Minute
	home     = "us-east"
	// longestCall is counted only while the machine runs. The generator itself gives up
	// after giveUpAfter, just before a write's ID would lapse.
	longestCall, giveUpAfter = 5 * time.Second, 50 * time.Second
)

// rig is a dev cluster, and nodes that are started beside it with "waypoint serve".
type rig struct {
	*testing.T
	*devtest.Cluster
	binary string
	// asked is the node that answers the test's own questions.
	asked string
	extra map[string]*exec.Cmd
}

// start makes two regions of so many nodes.
func start(t *testing.T, nodes int, flags ...string) *rig {
	t.Helper()
	c := devtest.Start(t, devtest.Options{Regions: 2, Nodes: nodes, Shards: 24, NoRace: true, ServeArgs: flags})
	return &rig{t, c, devtest.PlainBinary(t), fmt.Sprint(home, "-", nodes), map[string]*exec.Cmd{}}
}

// serve starts nodes from..to of a region, on ports of the kernel's choice.
func (r *rig) serve(region string, from, to int) (names []string) {
	r.Helper()
	share, err := launch.ShareOfMachine(12)
	r.must(err)
	for i := from; i <= to; i++ {
		const anyPort = "127.0.0.1:0"
		name := fmt.Sprint(region, "-", i)
		n := clusterfile.Node{
			Name: name, Region: region, Zone: string("abc"[(i-1)%3]), Dir: filepath.Join(r.Dir(), name),
			Addr: anyPort, Peer: anyPort, HTTP: anyPort,
		}
		cmd, log, err := share.Command(r.binary, r.LogPath(name), "serve", n, []string{"--dead-after", "10s", "--join", r.Node(r.asked).Peer})
		r.must(err)
		cmd.SysProcAttr = dev.ChildAttributes() // one that outlived a test's timeout would join the next cluster on these ports
		r.must(cmd.Start())
		r.must(log.Close())
		r.Cleanup(func() {
			_, _ = cmd.Process.Kill(), cmd.Wait()
			if r.Failed() {
				r.Log(launch.LastWords(r.LogPath(name)))
			}
		})
		r.extra[name], names = cmd, append(names, name)
	}
	return names
}

// stop ends nodes that serve started, which must exit cleanly.
func (r *rig) stop(names ...string) {
	r.Helper()
	for _, name := range names {
		r.must(r.extra[name].Process.Signal(syscall.SIGTERM))
		r.must(r.extra[name].Wait())
	}
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// try runs an admin command against the cluster.
func (r *rig) try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	began := time.Now()
	out, err := exec.CommandContext(ctx, r.binary, append(args, "--dir", r.Dir())...).CombinedOutput()
	r.Logf("waypoint %s (%.1f s)\n%s", strings.Join(args, " "), time.Since(began).Seconds(), out)
	return string(out), err
}

func (r *rig) run(args ...string) {
	r.Helper()
	_, err := r.try(args...)
	r.must(err)
}

func (r *rig) refuses(want string, args ...string) {
	r.Helper()
	if out, err := r.try(args...); err == nil || !strings.Contains(out, want) {
		r.Fatalf("want a failure with %q", want)
	}
}

func (r *rig) survey(region string) (*control.State, control.Present) {
	r.Helper()
	var out control.Outcome
	url := "http://" + r.Node(r.asked).HTTP + control.AdminPath
	r.must(control.Post(r.Context(), http.DefaultClient, url, control.Command{Do: control.DoSurvey, Region: region}, &out))
	for _, s := range out.Regions {
		if s.Name == region {
			return s, out.Present
		}
	}
	r.Fatalf("there is no region %q", region)
	return nil, nil
}

func (r *rig) await(what string, holds func(*control.State, control.Present) bool) {
	r.Helper()
	began := time.Now()
	for ; !holds(r.survey(home)); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
	r.Logf("%s after %.1f s", what, time.Since(began).Seconds())
}

// whole reports whether every group has three replicas serving, and none is to move.
func whole(s *control.State, present control.Present) bool {
	nodes := plan.Index(s.Planned(present))
	for shard, g := range s.Groups {
		if nodes.Copies(shard, g) < len(g) {
			return false
		}
	}
	return s.Target.Remaining(s.Groups) == 0
}

func (r *rig) replicas(name string) int {
	s, _ := r.survey(home)
	m, _ := s.Member(name)
	return s.Replicas(m.ID)
}

// underLoad tells a story while bookings run. If the story outlasts a run of the
// expected length, another follows.
func (r *rig) underLoad(expected time.Duration, story func()) {
	r.Helper()
	file := filepath.Join(r.Dir(), clusterfile.Name)
	if *calm > 0 {
		r.bench("calm", file, *calm, nil)
	}
	measuring, told, done := make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for r.bench("during the story", file, expected, measuring) {
			select {
			case <-told:
				return
			default:
			}
		}
	}()
	defer func() { close(told); <-done }()
	select {
	case <-measuring:
		story()
	case <-done:
	}
}

// progress signals once bench, after its line on preloading and its header, reports on a second.
type progress struct {
	text      bytes.Buffer
	measuring chan<- struct{}
}

func (p *progress) Write(text []byte) (int, error) {
	if bytes.Count(p.text.Bytes(), []byte("\n")) >= 2 {
		select {
		case p.measuring <- struct{}{}:
		default:
		}
	}
	return p.text.Write(text)
}

// watchStalls adds up how long the machine keeps this process waiting, until stop is called.
func watchStalls() (stop func() time.Duration) {
	const tick, late = 10 * time.Millisecond, 40 * time.Millisecond
	total := make(chan time.Duration)
	go func() {
		var stalled time.Duration
		for {
			slept := time.Now()
			if time.Sleep(tick); time.Since(slept) > late {
				stalled += time.Since(slept) - tick
			}
			select {
			case total <- stalled:
				return
			default:
			}
		}
	}()
	return func() time.Duration { return <-total }
}

// bench runs the checked load, and reports whether all was well.
func (r *rig) bench(label, file string, length time.Duration, measuring chan<- struct{}) bool {
	cmd := exec.CommandContext(r.Context(), r.binary, "bench", "--cluster", file, "--json", "--verify", "--warmup", "500ms",
		"--duration", length.String(), "--rate", fmt.Sprint(*rate), "--keys", fmt.Sprint(*keys), "--timeout", giveUpAfter.String())
	stderr := &progress{measuring: measuring}
	cmd.Stderr = stderr
	stopWatching := watchStalls()
	out, err := cmd.Output()
	limit := longestCall + stopWatching()
	var s report.Summary
	if json.Unmarshal(out, &s) != nil || err != nil || s.Aborted+s.AbortedOther+s.Errors > 0 {
		r.Errorf("bench %s: %v, %d aborted bookings, %d other sessions, %d errors: %v\n%s", label, err, s.Aborted, s.AbortedOther, s.Errors, s.Notes, &stderr.text)
		return false
	}
	slowest := 1000 * s.Verdict.Seconds
	for _, call := range []report.Timing{report.ReadCall, report.ReadAfterMove, report.WriteCall} {
		slowest = max(slowest, s.Of(call).Max)
	}
	if slowest > float64(limit.Milliseconds()) {
		r.Errorf("bench %s: a call or the final check took %.0f ms, which is over %v", label, slowest, limit)
	}
	booking := s.Of(report.Booking)
	r.Logf("%s: booking p99 %.1f ms (p50 %.1f, max %.1f, %d bookings), %d refusals", label, booking.P99, booking.P50, booking.Max, booking.Count, s.Refusals)
	return true
}

// clusterFile describes the dev cluster's nodes and those of one more region.
func (r *rig) clusterFile(region string) string {
	r.Helper()
	file := r.File()
	s, _ := r.survey(region)
	for _, n := range s.Nodes {
		file.Nodes = append(file.Nodes, clusterfile.Node{Name: n.Name, Region: region, Zone: n.Zone, Addr: n.Addr})
	}
	path := filepath.Join(r.TempDir(), clusterfile.Name)
	r.must(file.Write(path))
	return path
}

func (r *rig) destroy(names ...string) {
	r.Helper()
	for _, name := range names {
		r.Fault("kill " + name)
		r.must(os.RemoveAll(r.Node(name).Dir))
	}
}
