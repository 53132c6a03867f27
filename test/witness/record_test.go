package main

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/secure"
)

// recordCluster records a secure cluster of two regions, and judges the records.
func recordCluster(t *testing.T, dropTokens bool) *run {
	t.Helper()
	dir := t.TempDir()
	base := recordCommand{
		Cluster: filepath.Join(dir, clusterfile.Name), Keys: filepath.Join(dir, "keys"),
		Duration: 3 * time.Second, Rate: 500, Delay: true, DropTokens: dropTokens,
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
	base.Start = time.Now().Unix() + 2
	var check checkCommand
	var recorders errgroup.Group
	for i, region := range file.Regions() {
		c := base
		c.Index, c.Out = i, filepath.Join(dir, region)
		check.Records = append(check.Records, c.Out)
		recorders.Go(c.Run)
	}
	if err := recorders.Wait(); err != nil {
		t.Fatal(err)
	}
	r, err := check.judge()
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// The limits of time are left out, since other tests share the machine.
func TestHealthyClusterPasses(t *testing.T) {
	r := recordCluster(t, false)
	r.print(t.Output())
	for _, p := range []promise{durable, causal, snapshots, fresh, tokenSize, noAbort, agreed, oneOrder} {
		if f := r.verdict[p]; f.checked == 0 || f.broken > 0 {
			t.Errorf("%q: %d checked, %d broken", wording[p][0], f.checked, f.broken)
		}
	}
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
	f := recordCluster(t, true).verdict[causal]
	if t.Logf("%d of %d values were wrong", f.broken, f.checked); f.broken == 0 {
		t.Error("reads without tokens passed")
	}
}
