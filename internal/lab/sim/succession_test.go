package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// The first replica moves to the fourth machine under steady writes.
func TestACrashAtAnyMomentOfAMoveLosesNoValue(t *testing.T) {
	for victim, role := range []string{"the old holder", "a peer", "the other peer", "the newcomer"} {
		for _, syncAlways := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, syncing always %t", role, syncAlways), func(t *testing.T) {
				t.Parallel()
				for seed := range 8 * *storySeeds {
					adjust := func(p *plan) { p.syncAlways = syncAlways }
					if err := playStory(seed, Chaos, []int{4}, adjust, func(w *world) { crashDuringMove(w, w.machines[victim]) }); err != nil {
						t.Fatalf("timing %d: %v", seed, err)
					}
				}
			})
		}
	}
}

func crashDuringMove(w *world, victim *machine) {
	newcomer := w.machines[3]
	resident, wrote := w.writeAll(w.machines[0])
	for _, m := range w.machines[:3] {
		w.load(m, 50, 3*ms)
	}
	w.edit(0, func(region *topology.Region) { region.Groups[0][0].Next = topology.Claim{Node: newcomer.id, Grant: 2} })
	for newcomer.view != w.control.current {
		w.runFor(100)
	}
	state := func(m *machine) replica.State { return m.node.Status().Replicas[0].State }
	// Half the crashes come amid the last messages.
	for end := w.now + pick(w.dice, w.between(0, 80*ms), second); w.now < end && state(newcomer) == replica.Waiting && state(w.machines[0]) == replica.Active; {
		w.runFor(50)
	}
	w.runFor(w.between(0, 2*w.lan))
	restore([]*machine{victim})
	w.runFor(second)
	for _, m := range w.machines {
		if m != victim {
			w.shows(w.ask(&call{m: m, keys: []int{0, 1, 2, 3}, session: resident}), wrote...)
		}
	}
	victim.start()
}
