package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestReleasedDirectoriesOpenWhole(t *testing.T) {
	for _, f := range fixtures {
		t.Run(f.release+"/"+f.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			unzip(t, f.path(), dir)
			if f.inPlace {
				adoptWitnesses(t, dir)
			}
			f.open(t, devtest.Binary(t), dir)
		})
	}
}

// This one keeps the machine's shared memory, where a killed node of a release
// leaves the end of its journal. No fixture can hold that.
func TestUpgradeInPlaceAfterAKill(t *testing.T) {
	if *released == "" {
		t.Skip("runs with -released")
	}
	f := fixture{release: *release, port: devtest.Port(t), signal: syscall.SIGKILL}
	f.open(t, devtest.Binary(t), f.make(t, *released))
}

// open checks a directory at its first start, and at a second, which reads what
// any migration wrote. Then it writes over every key.
func (f fixture) open(t *testing.T, binary, dir string) {
	text, err := os.ReadFile(filepath.Join(dir, expectedFile))
	testutil.NoError(t, err)
	var expected []expectation
	testutil.NoError(t, json.Unmarshal(text, &expected))

	var flags []string
	if f.unproven {
		awaitOperator(t, binary, dir)
		flags = []string{"--only-killed"}
	}
	if decides(f.release) {
		flags = append(flags, "--homes-chosen")
	}
	cluster := start(t, binary, dir, flags...)
	if decides(f.release) && f.inPlace {
		for _, prefix := range []string{"checkpoint:", "tail:", "east:"} {
			out, err := exec.CommandContext(t.Context(), binary, "home", "set", prefix, "us-east", "--dir", dir).CombinedOutput()
			if err != nil {
				t.Fatalf("%v: %s", err, out)
			}
		}
	}
	f.checkAll(t, cluster, expected)
	cluster.Stop()
	testutil.NoError(t, cluster.Crashes())

	cluster = start(t, binary, dir)
	f.checkAll(t, cluster, expected)

	nodes := cluster.File().Nodes
	writer := dial(t, nodes[1])
	for i, old := range expected {
		token := old.Token
		if f.unproven {
			token = "new"
		}
		if old.Value == nil || old.Row == hinted {
			token = fill(writer, old.Key, "upgraded", token)
		} else {
			token = set(writer, old.Key, "upgraded", token)
		}
		expected[i] = expectation{Key: old.Key, Value: []byte("upgraded"), Token: token}
	}
	fixture{}.checkAll(t, cluster, expected)
}

// awaitOperator runs a cluster until a node says that it waits for the operator.
func awaitOperator(t *testing.T, binary, dir string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var starting sync.WaitGroup
	defer starting.Wait()
	defer cancel()
	options := dev.Options{Binary: binary, Dir: dir, NoDelay: true, Port: devtest.Port(t), Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
	starting.Go(func() {
		if cluster, err := dev.Start(ctx, options); err == nil {
			cluster.Stop()
			t.Error("the cluster serves, though its journals may lack writes")
		}
	})
	testutil.Eventually(t, "a group waits for the operator", func() bool {
		logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*")) // the pattern is valid
		return slices.ContainsFunc(logs, func(path string) bool {
			log, err := os.ReadFile(path)
			return err == nil && bytes.Contains(log, []byte("waits for the operator"))
		})
	})
}

func start(t *testing.T, binary, dir string, flags ...string) *dev.Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*")) // the pattern is valid
		for _, path := range logs {
			if log, err := os.ReadFile(path); err == nil && t.Failed() {
				t.Logf("%s ends:\n%s", filepath.Base(path), log[max(0, len(log)-1500):])
			}
		}
	})
	cluster, err := dev.Start(ctx, dev.Options{
		Binary: binary, Dir: dir, NoDelay: true, Port: devtest.Port(t), ServeArgs: flags, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	testutil.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		testutil.NoError(t, cluster.Crashes())
	})
	return cluster
}

// checkAll reads every key on every node. With its token the answer must be right
// at once; a new session may have to wait for the other region.
func (f fixture) checkAll(t *testing.T, cluster *dev.Cluster, expected []expectation) {
	t.Helper()
	nodes := cluster.File().Nodes
	f.checkNode(t, nodes[0], expected, f.inPlace) // copied directories halt decisions
	var others sync.WaitGroup
	for _, n := range nodes[1:] {
		others.Go(func() { t.Run(n.Name, func(t *testing.T) { f.checkNode(t, n, expected, false) }) })
	}
	if others.Wait(); t.Failed() {
		t.FailNow()
	}
}

func (f fixture) checkNode(t *testing.T, n clusterfile.Node, expected []expectation, decide bool) {
	t.Helper()
	c := dial(t, n)
	for _, want := range expected {
		if want.Read != "" && decide {
			testutil.NoError(t, want.checkDecided(c, "WP.DO", want.Token))
		}
		session, err := client.Import(want.Token)
		testutil.NoError(t, err)
		err = want.check(c, session.Export())
		if err != nil && (!f.unproven || !strings.Contains(err.Error(), "LOST")) {
			t.Fatal(err)
		}
		testutil.Eventually(t, fmt.Sprintf("a new session reads %s on %s", want.Key, n.Name), func() bool { return want.check(c, "new") == nil })
		testutil.NoError(t, want.checkRow(c))
		if want.Expires > c.nowMillis()+patience.Milliseconds() {
			if got := c.do("PEXPIRETIME", want.Key).Int; got != want.Expires {
				t.Fatalf("%s: %s expires at %d, want %d", n.Name, want.Key, got, want.Expires)
			}
		}
	}
}

// check reads the key. Fixtures age, so cluster time says whether it has expired.
func (want expectation) check(c conn, token string) error {
	if want.Read != "" {
		return want.checkDecided(c, "WP.READ", token)
	}
	const doubtMillis = 1000 // how far the nodes' times may differ
	before := c.nowMillis()
	reply := c.try("WP.GET", want.Key, token)
	if err := reply.Err(); err != nil {
		return fmt.Errorf("%s: %s: %w", c.node, want.Key, err)
	}
	got := reply.Elems[1].Text
	mayLive := want.Value != nil && (want.Expires == 0 || before-doubtMillis < want.Expires)
	mayMiss := want.Value == nil || want.Expires != 0 && c.nowMillis()+doubtMillis >= want.Expires
	if got == nil && mayMiss || got != nil && mayLive && bytes.Equal(got, want.Value) {
		return nil
	}
	return fmt.Errorf("%s: %s is %.40q (a miss: %v), want %.40q until %d; it is %d", c.node, want.Key, got, got == nil, want.Value, want.Expires, before)
}

func (c conn) nowMillis() int64 {
	parts := c.do("TIME").Elems
	seconds, _ := resp.ParseInt(parts[0].Text)
	micros, _ := resp.ParseInt(parts[1].Text)
	return 1000*seconds + micros/1000
}
