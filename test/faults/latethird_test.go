package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// Two replicas serve from backups, and the third stays away until it counts as dead.
func TestAThirdReplicaThatIsLateForARestore(t *testing.T) {
	for _, fate := range []string{"returns", "is drained"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			r := start(t, 1, 4, "--sync=always", "--dead-after=5s")
			nodes, fares, holds := r.file.Nodes, names("fare", 40), names("hold", 40)
			third, pair, spare := nodes[:1], nodes[1:3], nodes[3:]
			old := r.session(pair...)
			old.mustWrite(history.Set, fares...)
			backedUp := old.on(pair...).mustRead(fares...)
			r.outlast(pair)
			r.each("kill", slices.Concat(spare, pair)) // the spare would see the pair outrun its backups
			restore := r.backUp(pair)
			r.each("restart", pair)
			old.mustWrite(history.Set, fares...)
			want := old.mustRead(fares...)
			r.eventually("new sessions see the fares", func() bool { return slices.Equal(r.session(third...).read(fares...), want) })
			time.Sleep(2 * time.Second) // or a write may depend on the last moments, and older values would go
			old.on(third...).mustRead(fares...)
			r.each("kill", third)
			restore()
			r.each("restart", slices.Concat(spare, pair))
			r.endWait(pair, third[0].Name)
			young := r.session(pair...)
			young.mustWrite(history.Set, holds...)
			held := young.mustRead(holds...)

			time.Sleep(10 * time.Second)
			r.eventually("status names the absent node", func() bool {
				status, _ := r.output("status", "--addr", pair[0].HTTP)
				return strings.Contains(status, "does not rebuild the replicas of "+third[0].Name)
			})
			if fate == "returns" {
				r.refusedEverywhere(old, fares, pair)
				r.each("restart", third)
			} else {
				r.waypoint("drain", "--addr", pair[0].HTTP, third[0].Name)
				nodes, want = nodes[1:], backedUp
			}
			r.allReady(nodes)
			r.expected = []string{"LOST"}
			for _, n := range nodes {
				r.eventually(n.Name+" shows all that is left", func() bool {
					return slices.Equal(r.session(n).read(slices.Concat(fares, holds)...), slices.Concat(want, held))
				})
				branch := old.on(n)
				branch.tries = 2
				if got := branch.read(fares[0]); got != nil && got[0] == backedUp[0] {
					t.Errorf("%s shows a fare to the session that replaced it", n.Name)
				}
			}
		})
	}
}
