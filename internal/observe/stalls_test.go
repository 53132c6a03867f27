package observe_test

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// stutter holds a process still for 70 ms of every 75, until it is told to stop. The
// stalls are shorter than those that make a node refuse writes.
func stutter(t *testing.T, pid int) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			stopped := syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(70 * time.Millisecond)
			if resumed := syscall.Kill(pid, syscall.SIGCONT); stopped != nil || resumed != nil {
				t.Error(stopped, resumed)
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	}()
	return stop
}

func metric(t *testing.T, addr, name string) float64 {
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (\S+)`).FindStringSubmatch(fetch(t, "http://"+addr+"/metrics"))
	if match == nil {
		return 0
	}
	return testutil.Must(strconv.ParseFloat(match[1], 64))
}

func TestStutteringNodeIsNamed(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devtest.Options{})
	sick, peer := c.Node("us-east-1"), c.Node("us-east-2")
	stop := stutter(t, sick.PID)
	logs := func(node, pattern string) func() bool {
		return func() bool { return regexp.MustCompile(pattern).Match(testutil.Must(os.ReadFile(c.LogPath(node)))) }
	}
	testutil.Eventually(t, "status names it", func() bool {
		// On a busy machine the others stall too, and may miss a survey or be named beside it.
		out, err := exec.Command(devtest.Binary(t), "status", "--dir", c.Dir()).Output()
		return err == nil && strings.Contains(string(out), "is degraded") && strings.Contains(string(out), "as under a CPU limit: us-east-1 (")
	})
	testutil.Eventually(t, "its log says so", logs(sick.Name, `level=WARN msg="this node stands still`))
	testutil.Eventually(t, "a peer's log names it", logs(peer.Name, `level=WARN msg="a peer answers slowly.* peer=us-east-1`))
	stop() // the rest is on record, and a node that stutters may be too slow to give it
	conn := testutil.Must(new(rawresp.Pool).Dial(sick.Addr, time.Minute))
	defer conn.Close()
	slow := testutil.Must(conn.Do(time.Minute, "SLOWLOG", "GET", "-1"))
	if !slices.ContainsFunc(slow.Elems, func(entry resp.Value) bool {
		return string(entry.Elems[3].Elems[0].Text) == "(NODE STOOD STILL)" && entry.Elems[2].Int >= 40_000
	}) {
		t.Errorf("none of its slow log's %d entries is a stall", len(slow.Elems))
	}
	if stalled := metric(t, sick.HTTP, "waypoint_stalled_seconds_total"); stalled < 1 {
		t.Errorf("its metrics count %v s of stalls", stalled)
	}
	if trips := metric(t, peer.HTTP, `waypoint_peer_ping_seconds_sum{peer="us-east-1"}`); trips < 0.16 {
		t.Errorf("a peer's metrics count %v s of round trips", trips)
	}
}

func TestAlertsNameTheSickNodeAlone(t *testing.T) {
	if out, err := exec.Command(devtest.Program(t, "promtool"), "test", "rules", "testdata/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}
