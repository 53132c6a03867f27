package membership

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// These run each of the operator's commands under one fault. They go by what a command
// says, and hold nothing to a time.

// small starts regions of three nodes.
func small(t *testing.T, regions int) *rig {
	t.Helper()
	c := devtest.Start(t, devtest.Options{Regions: regions, Shards: 6, NoRace: true})
	return &rig{t, c, devtest.PlainBinary(t), home + "-3", map[string]*exec.Cmd{}}
}

// waits runs a command, which must say what it is waiting for, and succeed once that is mended.
func (r *rig) waits(want string, mend []string, args ...string) {
	r.Helper()
	log := testutil.Must(os.Create(filepath.Join(r.TempDir(), "out")))
	said := func() string { return string(testutil.Must(os.ReadFile(log.Name()))) }
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	r.Cleanup(func() {
		cancel()
		log.Close()
		r.Logf("waypoint %s\n%s", strings.Join(args, " "), said())
	})
	cmd := exec.CommandContext(ctx, r.binary, append(args, "--addr", r.Node(r.asked).HTTP)...)
	cmd.Stdout, cmd.Stderr = log, log
	ended := make(chan error, 1)
	go func() { ended <- cmd.Run() }()
	r.await("the command says "+want, func(*control.State, control.Present) bool { return len(ended) > 0 || strings.Contains(said(), want) })
	if len(ended) > 0 {
		r.Fatalf("waypoint %s did not wait: %v", args, <-ended)
	}
	for _, action := range mend {
		r.Fault(action)
	}
	r.must(<-ended)
}

// killRegion returns the actions that start its nodes again.
func (r *rig) killRegion(region string) (restarts []string) {
	for _, n := range []string{"-1", "-2", "-3"} {
		r.Fault("kill " + region + n)
		restarts = append(restarts, "restart "+region+n)
	}
	return restarts
}

func TestAScopeIsAddedAndItsRegionRetiredThroughFaults(t *testing.T) {
	r := small(t, 2)
	r.serve("eu-west", 1, 3)
	r.run("region", "add", "eu-west")
	r.Fault("cut us-west-2")
	r.waits("does not answer", []string{"heal"}, "scope", "add", "canary", "us-west,eu-west")

	restarts := r.killRegion("us-west")
	canaries := r.plant()
	r.waits(`"us-west", which does not answer`, restarts, "region", "retire", "eu-west")
	canaries.check("us-west")
}

func TestAnInterruptedRetirementIsSeenAndUndone(t *testing.T) {
	r := small(t, 2)
	canaries := r.plant()
	testutil.Eventually(t, "the region is closed", func() bool {
		closing := control.Command{Do: control.DoClose, Region: "us-west"}
		return control.Post(t.Context(), http.DefaultClient, "http://"+r.Node(r.asked).HTTP+control.AdminPath, closing, new(control.Outcome)) == nil
	})
	r.survey("us-west")
	r.refuses("us-west is being retired", "status", "--check")
	r.refuses("takes clients", "region", "retire", home)
	r.run("region", "add", "us-west")
	canaries.check("us-west")
}

func TestARegionIsAddedWhileAnotherIsDown(t *testing.T) {
	r := small(t, 2)
	canaries, down := r.plant(), "us-west"
	if s, _ := r.survey(home); s.Index != 0 { // the registrar stays up
		r.asked, down = "us-west-3", home
	}
	restarts := r.killRegion(down)
	r.serve("eu-west", 1, 3)
	if out, err := r.try("region", "add", "eu-west"); err != nil || !strings.Contains(out, down+`" does not answer`) {
		t.Fatalf("want a success that names %s: %v", down, err)
	}
	for _, action := range restarts {
		r.Fault(action)
	}
	canaries.check("eu-west")
}

func TestNoNodeIsStoppedThatLinksTwoOthers(t *testing.T) {
	r := small(t, 1)
	r.Fault("cut us-east-1 us-east-2")
	r.await("the two miss each other", func(_ *control.State, present control.Present) bool {
		return present["us-east-1"] != nil && len(present["us-east-1"].Unheard) > 0
	})
	r.refuses("not safe to stop", "safe-to-stop", "us-east-3")
	r.waits("do not hear each other", []string{"heal"}, "restart", "us-east-3")
}

func TestADrainWithAScopeOutlivesAnotherNode(t *testing.T) {
	r := small(t, 1)
	r.run("scope", "add", "canary:1", home)
	canaries := r.plant()
	r.run(append([]string{"add"}, r.serve(home, 4, 5)...)...)
	r.destroy("us-east-2")
	r.run("drain", "us-east-1", "us-east-2")
	r.await("the dead node is forgotten", func(s *control.State, _ control.Present) bool { return len(s.Nodes) == 4 })
	r.run("drain", "us-east-1", "us-east-2")
	r.destroy("us-east-1")
	canaries.check(home)
}
