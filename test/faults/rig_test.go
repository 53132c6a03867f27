package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

type node = clusterfile.Node

// rig is a cluster under test, and the record of what its clients saw.
type rig struct {
	*canary
	record
	t       testing.TB
	binary  string
	dir     string
	keysDir string // empty unless the cluster is secure
	file    *clusterfile.File
	pool    rawresp.Pool
	web     *http.Client
	// dev is nil for a cluster of "waypoint serve" in network namespaces.
	dev     *dev.Cluster
	options dev.Options
	// files is the limit on open files of nodes in network namespaces.
	files int
	// expected lists the error prefixes, beyond the retryable, that the test allows.
	expected []string
	// mayCrash lets nodes end unasked.
	mayCrash bool
}

var clusters atomic.Int32

func newRig(t testing.TB) *rig {
	// The race detector would slow the nodes beyond their time limits.
	r := &rig{t: t, binary: devtest.PlainBinary(t), web: &http.Client{}, files: 1024}
	r.dir = filepath.Join(t.ArtifactDir(), fmt.Sprint("cluster-", clusters.Add(1)))
	r.must(os.MkdirAll(filepath.Join(r.dir, "logs"), 0o755))
	awaitCalm(t, stolenShare)
	r.canary = startCanary(t.Context())
	t.Cleanup(func() {
		r.pool.Close()
		if t.Failed() {
			r.showLogs()
		}
	})
	return r
}

// start starts a dev cluster, whose nodes get the flags.
func start(t testing.TB, regions, nodes int, flags ...string) *rig {
	t.Helper()
	r := newRig(t)
	r.boot(regions, nodes, flags...)
	return r
}

func (r *rig) boot(regions, nodes int, flags ...string) {
	r.t.Helper()
	r.options = dev.Options{
		Binary: r.binary, Dir: r.dir, Regions: regions, Nodes: nodes, ServeArgs: flags,
		Port: devtest.Port(r.t), Log: slog.New(slog.DiscardHandler),
	}
	r.startAgain()
	r.file = r.dev.File()
	r.t.Cleanup(func() {
		r.dev.Kill()
		r.checkCrashes()
	})
}

// startAgain starts every node on the disk that it has.
func (r *rig) startAgain() {
	r.t.Helper()
	if r.dev != nil {
		r.checkCrashes()
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	cluster, err := dev.Start(ctx, r.options)
	r.must(err)
	r.dev = cluster
	r.t.Logf("%v: every node serves", r.now().Round(time.Millisecond))
}

func (r *rig) checkCrashes() {
	if err := r.dev.Crashes(); err != nil && !r.mayCrash {
		r.t.Error(err)
	}
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) useKeys() {
	r.keysDir = filepath.Join(r.dir, "keys")
	r.waypoint("keys", r.keysDir)
	var err error
	r.pool.TLS, r.pool.Password, err = secure.Credentials(r.keysDir, secure.ClientPasswordFile)
	r.must(err)
	r.web, err = secure.HTTPClient(r.keysDir, secure.ClientPasswordFile)
	r.must(err)
}

// waypoint runs a command that must succeed.
func (r *rig) waypoint(args ...string) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	if out, err := exec.CommandContext(ctx, r.binary, args...).CombinedOutput(); err != nil {
		r.t.Fatalf("waypoint %s: %v\n%s", strings.Join(args, " "), err, out)
	}
}

func (r *rig) node(name string) node {
	r.t.Helper()
	n, ok := r.file.Node(name)
	if !ok {
		r.t.Fatalf("there is no node %q", name)
	}
	return n
}

func (r *rig) nodesIn(region string) []node {
	return slices.DeleteFunc(slices.Clone(r.file.Nodes), func(n node) bool { return n.Region != region })
}

// fault causes a fault, in the words of "waypoint fault", and returns when it began.
func (r *rig) fault(words ...string) time.Duration {
	r.t.Helper()
	began := r.now()
	f, err := dev.ParseFault(words)
	r.must(err)
	r.must(r.dev.Apply(r.t.Context(), f))
	if slices.Contains([]string{"kill", "restart", "wipe"}, f.Action) {
		r.pool.Forget(r.node(f.Targets[0]).Addr)
	}
	r.t.Logf("%v: %s", began.Round(time.Millisecond), f)
	return began
}

// eventually polls until done, and returns the time up to the start of the last
// poll that failed: for that long, it is known not to have been so.
func (r *rig) eventually(what string, done func() bool) span {
	r.t.Helper()
	began := r.now()
	s := span{began, began}
	tries := 1
	for ; !done(); began, tries = r.now(), tries+1 {
		if s.to = began; s.length() > patience {
			r.t.Fatalf("%s: not after %v", what, patience)
		}
		time.Sleep(10 * time.Millisecond)
	}
	if tries > 1 {
		r.t.Logf("%s: after %d tries", what, tries)
	}
	return s
}

// ready waits until the nodes serve.
func (r *rig) ready(names ...string) {
	r.t.Helper()
	for _, name := range names {
		n := r.node(name)
		took := r.eventually(name+" serves", func() bool { return r.get(n, "/readyz", nil) })
		r.t.Logf("%v: %s serves, after %v", r.now().Round(time.Millisecond), name, took.length().Round(time.Millisecond))
	}
}

// get reports whether a node answers an HTTP request, and decodes its JSON if asked.
func (r *rig) get(n node, path string, into any) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+path, nil)
	if err != nil {
		return false
	}
	reply, err := r.web.Do(request)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusOK && (into == nil || json.NewDecoder(reply.Body).Decode(into) == nil)
}

func (r *rig) status(n node) (report survey.Report) {
	r.t.Helper()
	r.eventually(n.Name+" gives its status", func() bool { return r.get(n, survey.ReportPath, &report) })
	return report
}

func (r *rig) logPath(name string) string { return filepath.Join(r.dir, "logs", name+".log") }

func (r *rig) log(name string) string {
	text, _ := os.ReadFile(r.logPath(name)) // a node that never started has none
	return string(text)
}

func (r *rig) showLogs() {
	const mostNodes, tailBytes = 12, 1200
	nodes := cmp.Or(r.file, new(clusterfile.File)).Nodes
	r.t.Logf("the test's clock began at %s", r.born.UTC().Format("15:04:05.000"))
	for _, n := range nodes[:min(mostNodes, len(nodes))] {
		text := r.log(n.Name)
		r.t.Logf("the log of %s ends:\n%s", n.Name, text[max(0, len(text)-tailBytes):])
	}
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }
