package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

// recordCluster records a secure cluster of two regions, and judges the records. The
// second recorder's host has a clock that is so far behind. The first one's is set
// back by an hour during the load. One scope is declared before that, and one during it, as is the shoppers' home.
func recordCluster(t *testing.T, dropTokens bool, behind time.Duration) *run {
	t.Helper()
	dir := t.TempDir()
	base := recordCommand{
		Cluster: filepath.Join(dir, clusterfile.Name), Keys: filepath.Join(dir, "keys"),
		Scopes: filepath.Join(dir, "scopes"), Duration: 3 * time.Second, Rate: 500, Delay: true, Decisions: true, DropTokens: dropTokens,
	}
	if err := secure.Create(base.Keys); err != nil {
		t.Fatal(err)
	}
	file := devtest.Start(t, devtest.Options{Regions: 2, Keys: base.Keys, NoRace: true}).File()
	if err := file.Write(base.Cluster); err != nil {
		t.Fatal(err)
	}
	for _, region := range file.Regions() {
		free, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		base.Recorders = append(base.Recorders, fmt.Sprint(region, "=localhost:", free.LocalAddr().(*net.UDPAddr).Port))
		free.Close()
	}
	if err := declare(t, base, "one:", "us-east"); err != nil {
		t.Fatal(err)
	}
	base.Start = time.Now().Unix() + 2
	walls := []func() time.Time{
		func() time.Time {
			if time.Now().Unix() > base.Start {
				return time.Now().Add(-time.Hour)
			}
			return time.Now()
		},
		func() time.Time { return time.Now().Add(-behind) },
	}
	var check checkCommand
	var recorders errgroup.Group
	for i, region := range file.Regions() {
		c := base
		c.Index, c.Out = i, filepath.Join(dir, region)
		check.Records = append(check.Records, c.Out)
		recorders.Go(func() error { return c.record(walls[i]) })
	}
	recorders.Go(func() error {
		time.Sleep(time.Until(time.Unix(base.Start, 0)))
		if out, err := operate(t, base, "home", "set", "witness:"+shopRow, "us-west"); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return declare(t, base, "late:", "us-west")
	})
	if err := recorders.Wait(); err != nil {
		t.Fatal(err)
	}
	r, err := check.judge()
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func operate(t *testing.T, c recordCommand, words ...string) ([]byte, error) {
	words = append(words, "--cluster", c.Cluster, "--keys", c.Keys)
	return exec.CommandContext(t.Context(), devtest.PlainBinary(t), words...).CombinedOutput()
}

// declare adds a scope, and tells the recorders.
func declare(t *testing.T, c recordCommand, prefix, region string) error {
	if out, err := operate(t, c, "scope", "add", prefix, region); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	list, err := operate(t, c, "scope", "list")
	return errors.Join(err, os.WriteFile(c.Scopes+".new", list, 0o600), os.Rename(c.Scopes+".new", c.Scopes))
}

// requireRightAnswers leaves out the limits of time, since other tests share the machine.
func requireRightAnswers(t *testing.T, r *run) {
	t.Helper()
	r.printClocks(t.Output())
	r.print(t.Output())
	for p, f := range r.verdict {
		if timed := slices.Contains([]promise{inTime, served, converged}, promise(p)); !timed && (f.checked == 0 || f.broken > 0) {
			t.Errorf("%q: %d checked, %d broken", wording[p][0], f.checked, f.broken)
		}
	}
}

func TestHostsNeedNotAgreeOnTheTime(t *testing.T) {
	const behind = 5 * time.Second // longer than the first recorder lets its own writes settle
	r := recordCluster(t, false, behind)
	requireRightAnswers(t, r)
	if s := r.common(1, span{}); s.From < inMicros(behind)-second || s.To > inMicros(behind)+second {
		t.Errorf("the second recorder began %v late, and the pings say %v", behind, s)
	}
	if _, last := r.records[0].whenWallRead(3*second - inMicros(time.Hour)); last < 2*second || last > 4*second {
		t.Errorf("3 s into the run is taken for %v, after the steps %v", last, r.records[0].Steps)
	}
}

func TestHealthyClusterPasses(t *testing.T) {
	r := recordCluster(t, false, 0)
	requireRightAnswers(t, r)
	var travelled int
	for _, e := range r.events {
		if e.Kind == get && len(e.visited) > 1 {
			travelled++
		}
	}
	if travelled == 0 {
		t.Error("no token changed region")
	}
}

func TestDroppedTokensAreCaught(t *testing.T) {
	f := recordCluster(t, true, 0).verdict[causal]
	if t.Logf("%d of %d values were wrong", f.broken, f.checked); f.broken == 0 {
		t.Error("reads without tokens passed")
	}
}
