package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func TestGrowAndShrink(t *testing.T) {
	r := start(t, 6)
	canaries := r.plant()
	r.underLoad(13*time.Second, func() {
		added := r.serve(home, 7, 12)
		r.run(append([]string{"add"}, added...)...)
		for _, name := range append(added, "us-east-1") {
			if replicas := r.replicas(name); replicas != 6 {
				t.Errorf("%s holds %d of 72 replicas", name, replicas)
			}
		}
		canaries.check(home)
		r.run(append([]string{"drain"}, added...)...)
		r.run(append([]string{"safe-to-stop"}, added...)...)
		r.stop(added...)
	})
	r.await("the drained nodes have left", func(s *control.State, _ control.Present) bool { return len(s.Nodes) == 6 })
	canaries.check(home)
}

func TestDestroyedNodeIsRebuilt(t *testing.T) {
	r := start(t, 6)
	canaries := r.plant()
	r.underLoad(15*time.Second, func() {
		r.destroy("us-east-1")
		r.refuses("only 1 of its 3 replicas", "safe-to-stop", "us-east-2")
		r.await("every group has three copies", whole)
		r.Fault("kill us-east-2")
		canaries.check(home)
	})
}

func TestRestartInTurn(t *testing.T) {
	r := start(t, 6)
	canaries := r.plant()
	before, old := r.survey(home)
	r.underLoad(10*time.Second, func() { r.run("restart") })
	after, present := r.survey(home)
	for name, was := range old {
		if present[name] == nil || present[name].Process == was.Process {
			t.Errorf("%s was not restarted", name)
		}
	}
	if !slices.Equal(before.Groups, after.Groups) {
		t.Error("restarts moved replicas")
	}
	canaries.check(home)
}

func TestLeaderKilledDuringAMove(t *testing.T) {
	r := start(t, 6)
	canaries := r.plant()
	r.underLoad(17*time.Second, func() {
		added := r.serve(home, 7, 9)
		var leader string
		r.await("a replica is moving", func(s *control.State, present control.Present) bool {
			for name, report := range present {
				if report.Leading {
					leader = name
				}
			}
			return slices.ContainsFunc(s.Groups, func(g topology.Group) bool {
				return g[0].Next.Node != 0 || g[1].Next.Node != 0 || g[2].Next.Node != 0
			})
		})
		r.Fault("kill " + leader)
		r.await("every group has three copies", whole)
		r.run(append([]string{"add"}, added...)...)
		if r.replicas(added[1]) == 0 {
			t.Error("the move was not finished")
		}
	})
	canaries.check(home)
}

func TestThirdRegionJoinsAndRetires(t *testing.T) {
	r := start(t, 3)
	canaries := r.plant()
	var added []string
	r.underLoad(8*time.Second, func() {
		added = r.serve("eu-west", 1, 3)
		r.run("region", "add", "eu-west")
		canaries.check("eu-west")
	})
	r.bench("on three regions", r.clusterFile("eu-west"), 2*time.Second, nil)
	r.underLoad(6*time.Second, func() {
		r.run("region", "retire", "eu-west")
		for _, name := range added {
			if err := r.extra[name].Wait(); err == nil {
				t.Errorf("%s gave no reason for its end", name)
			}
		}
	})
	canaries.check(home)
}
