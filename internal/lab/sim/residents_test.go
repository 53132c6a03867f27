package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stories of repairs, as sessions that stay in their region feel them.

// reside gives each machine a session that writes and reads until the returned function is
// called. No call may be refused or late.
func (w *world) reside(machines []*machine) (stop func()) {
	stopped, answered := false, 0
	var next func(m *machine, s session)
	next = func(m *machine, s session) {
		if stopped {
			return
		}
		c, began := &call{m: m, keys: []int{0, 1, 2, 3}[w.IntN(4):], session: s}, w.now
		if w.percent(30) {
			c = w.issue(gateway.Op{Kind: gateway.Set}, w.IntN(4), m, s, nil)
		}
		c.then = func(c *call) {
			if answered++; c.op.Err != nil || w.now-began > readWithin {
				w.failf("a resident is harmed: %v gave %v after %v", c, c.op.Err, (w.now - began).Duration())
			}
			w.after(w.between(20*ms, 60*ms), func() { next(m, c.session) })
		}
		w.send(c, 0)
	}
	for _, m := range machines {
		next(m, newSession())
	}
	return func() {
		if stopped = true; answered < 10*len(machines) {
			w.failf("residents had only %d answers", answered)
		}
	}
}

// pileUp has a region write so many values that the oracle knows nothing of, in two seconds.
func (w *world) pileUp(region, values int) {
	for i := range values {
		w.submitSet(pick(w.dice, w.regions[region]...), [][]byte{fmt.Appendf(nil, "pile:%d:%d", region, i)})
		w.runFor(2 * second / stamp.Time(values))
	}
}

// healBeside heals a backlog each way under the eyes of every node's resident.
func (w *world) healBeside(values int, atHealing func()) {
	leave := w.reside(w.machines)
	mend := w.isolateRegion(1)
	w.pileUp(0, values)
	w.pileUp(1, values)
	atHealing()
	mend()
	w.runFor(2 * second)
	leave()
}

// wipeBeside wipes a node that holds so many values, under the eyes of the others' residents.
func (w *world) wipeBeside(values int, atWipe func()) {
	w.pileUp(0, values)
	leave := w.reside(w.machines[1:])
	w.runFor(100 * ms)
	atWipe()
	restore(w.machines[:1])
	w.runFor(100 * ms)
	w.machines[0].start()
	w.runFor(2 * second)
	w.awaitReady()
	leave()
}

func TestNoResidentWaitsForARepair(t *testing.T) {
	slowly := func(p *plan) { twoShards(p); smallSteps(p); p.tuning.CopyBytes = 500 }
	for name, story := range map[string]func(*world){
		"a healing": func(w *world) { w.healBeside(1000, func() { narrow(pipesBetween(w.regions[0], w.regions[1])) }) },
		"a wipe":    func(w *world) { w.wipeBeside(1000, func() { narrow(pipesBetween(w.machines, w.machines[:1])) }) },
	} {
		t.Run(name, func(t *testing.T) { flow(t, []int{4, 3}, slowly, story) })
	}
}

func TestAPauseAsAReplicaChangesHandsStallsNobody(t *testing.T) {
	for victim, name := range []string{"the old holder", "a peer", "the other peer", "the newcomer"} {
		t.Run(name, func(t *testing.T) {
			flow(t, []int{4}, asItIs, func(w *world) {
				holder, newcomer := w.machines[0], w.machines[3]
				leave := w.reside(slices.Delete(slices.Clone(w.machines), victim, victim+1))
				w.runFor(200 * ms)
				w.edit(0, func(region *topology.Region) { region.Groups[0][0].Next = topology.Claim{Node: newcomer.id, Grant: 2} })
				for end := w.now + recoverWithin; w.now < end && holder.node.Status().Replicas[0].State == replica.Active; {
					w.runFor(50)
				}
				w.runFor(w.between(0, 2*w.lan))
				w.pauseFor(w.machines[victim], second)
				w.runFor(2 * second)
				leave()
			})
		})
	}
}

// The new map puts another node at the place in the route where the read was tried first.
func TestAReadAsksEveryReplicaThoughTheMapChanges(t *testing.T) {
	flow(t, []int{4}, asItIs, func(w *world) {
		newcomer := w.machines[3]
		w.edit(0, func(region *topology.Region) { region.Groups[0][0].Next = topology.Claim{Node: newcomer.id, Grant: 2} })
		newcomer.learn(w.control.current)
		newcomer.mapsFrom = w.now + 3*second
		w.runFor(second)
		w.pauseFor(w.machines[1], second)
		w.after(2*ms, func() { newcomer.learn(w.control.current) })
		w.expect(nil, w.get(newcomer, 0, newSession()))
	})
}
