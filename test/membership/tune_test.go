package membership

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func (r *rig) report(addr string) survey.Report {
	return testutil.Must(survey.Plain().Report(r.Context(), addr))
}

func TestAnOperatorRaisesTheMemoryLimitAndPausesCopies(t *testing.T) {
	r := small(t, 1)
	r.refuses("give --memory-limit", "tune")
	r.refuses("not auto, paused", "tune", "--copies", "0")
	r.refuses("is not between", "tune", "--memory-limit", "0")
	r.refuses("no node named", "tune", "--copies", "auto", "nobody")

	r.run("tune", "--memory-limit", "24MiB")
	cache, keys := r.Client(r.asked), 0
	set := func() error {
		keys++
		key := fmt.Sprint("fare:", keys)
		return cache.Set(client.WithSession(t.Context(), client.NewSession()), key, []byte(testutil.Noise(key, 32<<10)), 0)
	}
	for !errors.Is(set(), client.ErrOOM) {
		if keys > 3000 {
			t.Fatal("the lower limit refuses no write")
		}
	}
	r.refuses("its data takes", "tune", "--memory-limit", "16MiB")
	r.run("tune", "--memory-limit", "256MiB")
	r.await("every node has room again", func(_ *control.State, present control.Present) bool {
		for _, n := range present {
			if report := r.report(n.HTTPAddr); report.Full || report.MemoryLimit != 256<<20 || report.JournalBytes < 16<<20 {
				return false
			}
		}
		return true
	})
	r.await("every shard takes writes", func(*control.State, control.Present) bool {
		var err error
		for i := 0; i < 100 && err == nil; i++ {
			err = set()
		}
		return err == nil
	})

	planted, spare := r.plant(), r.serve(home, 4, 4)[0]
	r.run("add", spare)
	r.run("drain", spare)
	r.run("tune", "--copies", "paused", spare)
	r.order(control.Command{Do: control.DoUndrain, Region: home, Nodes: []string{spare}})
	r.order(control.Command{Do: control.DoDrain, Region: home, Nodes: []string{home + "-1"}})
	r.await("status says that it is paused", func(*control.State, control.Present) bool {
		out, _ := r.try("status")
		return strings.Contains(out, "is 0% done; it is paused")
	})
	if held := r.replicas(home + "-1"); held != 6 {
		t.Errorf("all but %d replicas have moved to a node that is paused", held)
	}
	r.run("tune", "--copies", "20MB", spare)
	r.run("drain", home+"-1")
	planted.check(home)
}

// order repeats a command until it is carried out.
func (r *rig) order(c control.Command) {
	r.Helper()
	r.await(string(c.Do)+" is carried out", func(*control.State, control.Present) bool {
		return control.Post(r.Context(), http.DefaultClient, "http://"+r.Node(r.asked).HTTP+control.AdminPath, c, new(control.Outcome)) == nil
	})
}
