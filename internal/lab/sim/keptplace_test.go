package sim

import (
	"fmt"
	"slices"
	"testing"

	planner "github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// countAsDead has the planner take a machine for dead for so long, as a leader does after dead-after.
func (w *world) countAsDead(dead *machine, d stamp.Time) {
	for end := w.now + d; w.now < end; w.runFor(50 * ms) {
		var list []planner.Node
		for _, member := range w.control.current.Regions[dead.region].Nodes {
			n := planner.Node{Node: member, Health: planner.Dead}
			if m := w.machine(member.ID); m != dead {
				n.Health, n.Replicas = planner.Alive, planner.Describe(m.node.Status().BySlots(w.shards))
			}
			list = append(list, n)
		}
		old, nodes := w.groups(dead.region), planner.Index(list)
		if groups := planner.Step(old, planner.Retarget(planner.TargetOf(old), old, nodes, false), nodes, 0); groups[0] != old[0] {
			w.edit(dead.region, func(region *topology.Region) { region.Groups = groups })
		}
	}
}

func (w *world) expectReplaced(m *machine) {
	if _, _, holds := w.groups(m.region)[0].Find(m.id); holds {
		w.failf("%v has not been replaced", m)
	}
}

func TestAThirdReplicaThatReturnsLateBringsBackWhatARestoreLacks(t *testing.T) {
	for _, history := range []stamp.Time{50 * ms, 5 * second} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v of history, a further restart %t", history.Duration(), restarts), func(t *testing.T) {
				direct(t, Disaster, []int{4}, syncingAlways, func(w *world) {
					third, pair := w.machines[0], w.machines[1:3] // the spare is in the first zone
					replaced := w.setSoon(pair[0], fare)
					w.runFor(second)
					w.machines[3].stop(ms) // or it would see the pair outrun its backups
					backUp(pair)
					w.runFor(history)
					wrote := w.setSoon(pair[0], fare)
					w.runFor(history)
					third.stop(ms)
					w.restoreWhole(pair)
					startAll(w.machines[1:])
					w.endWait(pair[0])
					later := w.setSoon(pair[0], hold)
					if restarts {
						stopAll(pair)
						startAll(pair)
					}
					w.countAsDead(third, 2*recoverWithin)
					meanwhile := w.get(pair[0], fare, wrote.session)
					third.start()
					w.runFor(3 * second)
					if read := w.get(pair[0], fare, wrote.session); slices.Contains(read.got, replaced.write.number) {
						w.failf("%v got the fare that it had replaced, after %v", read, meanwhile.op.Err)
					}
					w.expect(gateway.ErrTryAgain, meanwhile)
					w.expectEverywhere(wrote, later)
				})
			})
		}
	}
}

func TestAnAbsentThirdReplicaIsRebuilt(t *testing.T) {
	for name, story := range map[string]func(w *world, pair []*machine, third *machine){
		"at once, beside proved disks": func(w *world, pair []*machine, third *machine) {
			stopAll(w.machines[:3])
			startAll(pair)
			w.countAsDead(third, recoverWithin)
		},
		"at once, if it was heard after the reboot": func(w *world, _ []*machine, third *machine) {
			rebootAll(w.machines[:3])
			startAll(w.machines[:3])
			w.awaitReady()
			w.runFor(second)
			third.stop(ms)
			w.countAsDead(third, recoverWithin)
		},
		"once it is drained": func(w *world, pair []*machine, third *machine) {
			rebootAll(w.machines[:3])
			startAll(pair)
			w.endWait(pair[0])
			w.drain(third)
			w.runFor(recoverWithin)
		},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				third, pair := w.machines[0], w.machines[1:3] // the spare is in the first zone
				wrote := w.setSoon(pair[0], fare)
				w.runFor(second)
				story(w, pair, third)
				w.expectReplaced(third)
				w.shows(w.get(pair[0], fare, wrote.session), wrote.write.number)
				third.start()
			})
		})
	}
}

// A recovery would give the third replica's place to another node.
func TestAPairThatLosesTouchAsItWaitsDoesNotPassForDestroyed(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		pair := w.machines[:2]
		w.setSoon(pair[0], fare)
		w.runFor(second)
		rebootAll(w.machines)
		startAll(pair)
		w.awaitState(pair[0], replica.AwaitsWitnesses)
		mend := w.cutBetween(pair[:1], pair[1:])
		if w.runUntil(w.now+2*second, func() bool { return len(planner.Stricken(w.groups(0), w.reports(0))) > 0 }) {
			w.failf("the group counts as stricken")
		}
		mend()
		w.machines[2].start()
	})
}

// The hold depends on a write that only the third replica has. The first replica refounds the group.
func TestAThirdReplicaInAnyPlaceSavesTheValuesOfARestoredPair(t *testing.T) {
	for place := range topology.Replicas {
		t.Run(fmt.Sprint(place), func(t *testing.T) {
			direct(t, Disaster, []int{3}, syncingAlways, func(w *world) {
				third, pair := w.machines[place], slices.Delete(slices.Clone(w.machines), place, place+1)
				w.setSoon(pair[0], fare)
				w.runFor(second)
				backUp(pair)
				w.runFor(2 * second)
				wrote := w.setSoon(pair[0], fare)
				w.set(pair[0], hold, wrote.session)
				w.runFor(second)
				third.stop(ms)
				w.restoreWhole(pair)
				startAll(pair)
				w.endWait(pair[0])
				later := w.setSoon(pair[0], hold)
				third.start()
				w.expectEverywhere(wrote, later)
			})
		})
	}
}
