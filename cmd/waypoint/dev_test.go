package main

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// waypoint runs the command outside the checkout, and returns all that it printed.
func waypoint(t *testing.T, args ...string) (string, error) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), devtest.Binary(t), args...)
	cmd.Dir = t.TempDir()
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func wantOutput(t *testing.T, want string, args ...string) {
	t.Helper()
	if out, err := waypoint(t, args...); err != nil || !strings.Contains(out, want) {
		t.Fatalf("waypoint %s: error %v; want %q in:\n%s", strings.Join(args, " "), err, want, out)
	}
}

func wantFailure(t *testing.T, want string, args ...string) {
	t.Helper()
	if out, err := waypoint(t, args...); err == nil || !strings.Contains(out, want) {
		t.Errorf("waypoint %s: error %v; want a failure with %q in:\n%s", strings.Join(args, " "), err, want, out)
	}
}

// runDev starts "waypoint dev", and waits for a cluster.json other than last.
func runDev(t *testing.T, dir string, last *clusterfile.File, flags ...string) (cmd *exec.Cmd, file *clusterfile.File) {
	t.Helper()
	cmd = exec.Command(devtest.Binary(t), append([]string{"dev", "--dir", dir, "--port", strconv.Itoa(devtest.Port(t))}, flags...)...)
	cmd.Stderr = t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() })
	testutil.Eventually(t, "cluster.json is written", func() bool {
		file, _ = clusterfile.Read(filepath.Join(dir, clusterfile.Name))
		return file != nil && (last == nil || file.Nodes[0].PID != last.Nodes[0].PID)
	})
	return cmd, file
}

func listening(n clusterfile.Node) bool {
	conn, err := net.Dial("tcp", n.Addr)
	return err == nil && conn.Close() == nil
}

func dialNode(t *testing.T, n clusterfile.Node) *client.Client {
	t.Helper()
	cache, err := client.Dial(t.Context(), client.Options{Addrs: []string{n.Addr}, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cache.Close() })
	return cache
}

func newSession(t *testing.T) (context.Context, *client.Session) {
	session := client.NewSession()
	return client.WithSession(t.Context(), session), session
}

func TestBenchReachesASecuredCluster(t *testing.T) {
	keys := t.TempDir()
	wantOutput(t, "", "keys", keys)
	run := []string{"bench", "--dir", devtest.Start(t, devtest.Options{Keys: keys, NoRace: true}).Dir(), "--duration=1s", "--warmup=0s", "--rate=200", "--keys=100", "--quiet"}
	wantFailure(t, "takes only TLS", run...)
	wantFailure(t, "WRONGPASS", append(run, "--key-dir", withWrongPassword(t, keys))...)
	for _, way := range []string{"--routing=direct", "--unpipelined"} {
		wantOutput(t, "write call", append(run, "--key-dir", keys, way)...)
	}
}

func TestDevDiesWholeAndComesBackWithItsData(t *testing.T) {
	dir := t.TempDir()
	first, file := runDev(t, dir, nil, "--regions", "1", "--nodes", "3")
	ctx, _ := newSession(t)
	cache := dialNode(t, file.Nodes[0])
	if err := errors.Join(cache.Set(ctx, "fare", []byte("420"), 0), cache.Close()); err != nil {
		t.Fatal(err)
	}
	wantFailure(t, "already running", "dev", "--dir", dir)
	wantOutput(t, "", "fault", "--dir", dir, "pause", "us-east-2")

	_, _ = first.Process.Kill(), first.Wait()
	for _, n := range file.Nodes {
		testutil.Eventually(t, n.Name+" has ended", func() bool { return !listening(n) })
	}
	wantFailure(t, "no dev cluster is running", "fault", "--dir", dir, "heal")
	wantFailure(t, "--regions 1 --nodes 3", "dev", "--dir", dir, "--nodes", "6")

	second, file := runDev(t, dir, file)
	if got, _, err := dialNode(t, file.Nodes[1]).Get(ctx, "fare"); string(got) != "420" {
		t.Errorf("after the restart, read %q, error %v", got, err)
	}
	if err := errors.Join(second.Process.Signal(syscall.SIGINT), second.Wait()); err != nil {
		t.Errorf("stopping: %v", err)
	}
	for _, n := range file.Nodes {
		if syscall.Kill(n.PID, 0) == nil {
			t.Errorf("%s outlived the cluster", n.Name)
		}
	}
}

func TestFaultsShowInTheFilesAndInStatus(t *testing.T) {
	c := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true})
	var caused []string
	fault := func(words, wantStatus string) clusterfile.Node {
		t.Helper()
		wantOutput(t, "", append([]string{"fault", "--dir", c.Dir()}, strings.Fields(words)...)...)
		caused = append(caused, words)
		file, err := clusterfile.Read(filepath.Join(c.Dir(), clusterfile.Name))
		if err != nil {
			t.Fatal(err)
		}
		var out string
		defer func() { t.Logf("after %s:\n%s", words, out) }()
		testutil.Eventually(t, "status says "+wantStatus, func() bool {
			out, _ = waypoint(t, "status", "--addr", file.Nodes[0].HTTP)
			return strings.Contains(out, wantStatus)
		})
		n, _ := file.Node("us-west-2")
		return n
	}
	before := c.Node("us-west-2")
	marker := filepath.Join(before.Dir, "marker")
	if err := os.WriteFile(marker, nil, 0o600); err != nil {
		t.Fatal(err)
	}

	if n := fault("pause us-west-2", "no answer from us-west-2: paused"); n.State != clusterfile.Paused {
		t.Errorf("after a pause, the node is %s", n.State)
	}
	fault("resume us-west-2", "healthy")
	fault("cut us-west-2", "cut off from all peers: us-west-2")
	fault("heal", "healthy")
	fault("cut us-east-1 us-west-1", "link us-east-1 <-> us-west-1")
	fault("heal", "healthy")
	fault("skew us-west-2 -5s", "us-west-2 (-5s)")
	if n := fault("kill us-west-2", "no answer from us-west-2: down"); n.State != clusterfile.Down || listening(n) {
		t.Errorf("after a kill, the node is %s", n.State)
	}
	wantFailure(t, "degraded", "status", "--dir", c.Dir(), "--check")
	wantFailure(t, "is down", "fault", "--dir", c.Dir(), "pause", "us-west-2")
	if n := fault("restart us-west-2", "us-west-2 (-5s)"); n.PID == before.PID || n.Addr != before.Addr {
		t.Errorf("a restart turned %+v into %+v", before, n)
	}
	if _, err := os.Stat(marker); err != nil {
		t.Errorf("a restart emptied the disk: %v", err)
	}
	fault("skew us-west-2 0", "healthy")
	fault("wipe us-west-2", "healthy")
	if _, err := os.Stat(marker); err == nil {
		t.Error("a wipe left the disk as it was")
	}
	wantFailure(t, `no node "us-west-9"`, "fault", "--dir", c.Dir(), "kill", "us-west-9")
	wantFailure(t, `no node "mars"`, "fault", "skew", "mars", "-5s", "--dir", c.Dir())
	wantFailure(t, "--http-listen address", "status", before.Addr)
	wantFailure(t, "like -5s", "fault", "--dir", c.Dir(), "skew", "us-west-1", "soon")

	log, _ := os.ReadFile(filepath.Join(c.Dir(), "faults.log"))
	var logged []string
	for line := range strings.Lines(string(log)) {
		var entry struct {
			Time           time.Time
			Action, Target string
		}
		if err := json.Unmarshal([]byte(line), &entry); err != nil || entry.Time.IsZero() {
			t.Errorf("faults.log has %q: %v", line, err)
		}
		logged = append(logged, strings.TrimSpace(entry.Action+" "+entry.Target))
	}
	if got, want := strings.Join(logged, "; "), strings.Join(caused, "; "); got != want {
		t.Errorf("faults.log has %q, want %q", got, want)
	}
}

func TestTokenSaysWhatACutOffRegionLacks(t *testing.T) {
	c := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true})
	c.Fault("cut us-west")
	ctx, session := newSession(t)
	if err := c.Client("us-east-1").Set(ctx, "fare", []byte("420"), 0); err != nil {
		t.Fatal(err)
	}
	wantOutput(t, "region 0", "token", session.Export())
	wantOutput(t, "writes from us-east lacking at us-west-1", "token", "--dir", c.Dir(), session.Export())
	c.Fault("heal")
	testutil.Eventually(t, "both regions cover the token", func() bool {
		out, _ := waypoint(t, "token", "--dir", c.Dir(), session.Export())
		return strings.Count(out, "covered by every server") == 2
	})
}

func TestDemo(t *testing.T) {
	wantOutput(t, "would have charged $455", "demo", "--port", strconv.Itoa(devtest.Port(t)))
}

func TestDevLeavesAnotherClusterFileAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), clusterfile.Name)
	if err := os.WriteFile(path, []byte("mine"), 0o600); err != nil {
		t.Fatal(err)
	}
	wantFailure(t, "not a dev cluster's", "dev", "--dir", filepath.Dir(path))
	if got, err := os.ReadFile(path); string(got) != "mine" {
		t.Errorf("the file now holds %q, error %v", got, err)
	}
}

func TestBadInputNamesItsCause(t *testing.T) {
	for args, want := range map[string]string{
		"dev --nodes 2":       "at least 3",
		"dev --regions 7":     "from 1 to 6",
		"dev --regions 0":     "from 1 to 6",
		"dev --shards=-1":     "--shards is -1",
		"dev --port 40000":    "--port is 40000",
		"fault explode":       "is not a fault",
		"fault kill":          `should be "kill NODE"`,
		"fault heal":          "no dev cluster is running",
		"status":              "name a running cluster",
		"token AAAAAAAAAAAAA": "damaged",
		"dev --regions 1 --port 27000 -- --no-such-flag": "unknown flag --no-such-flag",
	} {
		wantFailure(t, want, strings.Fields(args)...)
	}
}
