package membership

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func (r *rig) logged(name, message string) int {
	return strings.Count(string(testutil.Must(os.ReadFile(r.LogPath(name)))), "msg="+message)
}

// memoryFiles counts the stores and notes that a node holds open.
func (r *rig) memoryFiles(name string) (files int) {
	for _, fd := range testutil.Must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", r.Node(name).PID))) {
		if target, _ := os.Readlink(fd); strings.Contains(target, "waypoint-store") || strings.Contains(target, "waypoint-note") {
			files++
		}
	}
	return files
}

func TestPlannedRestartsKeepTheMemoryAndCopyNothing(t *testing.T) {
	r := small(t, 2)
	planted := r.plant()
	r.refuses("takes no names", "restart", "--together", r.asked)
	r.underLoad(8*time.Second, func() {
		for i, args := range [][]string{{"restart", "--together"}, {"restart"}} {
			r.run(args...)
			for _, n := range r.File().Nodes {
				report := testutil.Must(survey.Plain().Report(t.Context(), n.HTTP))
				if r.logged(n.Name, `"memory kept"`) != i+1 || report.Counters.Copies > 0 {
					t.Errorf("%s: %s did not keep its memory, or copied a shard", args, n.Name)
				}
				if files := r.memoryFiles(n.Name); files != 1 {
					t.Errorf("%s: %s holds %d files of memory", args, n.Name, files)
				}
			}
		}
	})
	// The journals have gone on unread, and must still have everything.
	for _, action := range r.killRegion(home) {
		r.Fault(action)
	}
	r.must(planted.read(r.Node("us-west-1").Addr, planted.token))
	r.awaitLog(r.asked, "serving", 3)
	r.await("every group is whole", whole)
	planted.check(home)
}

// awaitLog waits until a node has logged a message more than so many times.
func (r *rig) awaitLog(name, message string, before int) {
	r.Helper()
	for began := time.Now(); r.logged(name, message) <= before; time.Sleep(200 * time.Microsecond) {
		if time.Since(began) > patience {
			r.Fatalf("%s never logged %s", name, message)
		}
	}
}

func TestANodeThatIsKilledAtAnyStepOfARestartLosesNothing(t *testing.T) {
	const name = home + "-1"
	r := small(t, 1)
	planted := r.plant()
	r.underLoad(8*time.Second, func() {
		for _, step := range []string{"stopping", `"handing the memory on"`, "starting", `"memory kept"`, "serving"} {
			r.await("every group is whole", whole)
			var process string
			r.await("the node answers", func(_ *control.State, present control.Present) bool {
				if report := present[name]; report != nil {
					process = report.Process
				}
				return process != ""
			})
			before := r.logged(name, step)
			order := control.Command{Do: control.DoRestart, Region: home, Nodes: []string{name}, Process: process}
			killed := make(chan struct{})
			go func() { // an order that is repeated does no more than one
				for again := time.After(0); ; again = time.After(time.Second) {
					select {
					case <-again:
						_ = control.Post(t.Context(), http.DefaultClient, "http://"+r.Node(r.asked).HTTP+control.AdminPath, order, new(control.Outcome))
					case <-killed:
						return
					}
				}
			}()
			r.awaitLog(name, step, before)
			r.Fault("restart " + name)
			close(killed)
		}
		r.await("every group is whole", whole)
	})
	planted.check(home)
	if strings.Count(string(testutil.Must(os.ReadFile(r.LogPath(name)))), "whole=false") > 1 { // its first was empty
		t.Error("a kill left a journal that was not whole")
	}
}
