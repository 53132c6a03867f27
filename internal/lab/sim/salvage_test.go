package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// One replica of region 0 alone has writes that region 1 lost. Another, which is in
// office and knows of the new epoch, copies them from it before it is destroyed.
func TestASalvageOutlastsTheSourceOfACopy(t *testing.T) {
	for name, heard := range map[string]bool{"the source has yet to hear of the epoch": false, "the source is searching": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{3, 3}, func(p *plan) { p.tuning.LogBytes, p.tuning.CopyBytes = 1, 1 }, func(w *world) {
				outliveSource(w, heard)
			})
		})
	}
}

func outliveSource(w *world, heard bool) {
	near, far := w.regions[0], w.regions[1]
	source, heir, third := near[:1], near[1:2], near[2:]
	w.takeBackup(far)
	w.setSoon(far[0], 0)
	w.runFor(second)
	// The heir misses a write of its own region, and so will need a copy.
	mendHeir, mendThird := w.cutBetween(heir, source), w.cutBetween(heir, third)
	w.runFor(3 * second)
	w.load(source[0], 2000, ms)
	w.runFor(3 * second)

	mendRest := w.cutBetween(near[1:], far)
	mendPeers := w.cutBetween(source, third)
	var orphans []*call
	for key := range w.keys {
		orphans = append(orphans, w.setSoon(far[0], key))
	}
	w.runFor(300 * ms)
	mendSource := w.cutBetween(source, far)
	w.restoreWhole(far) // after any other loss, the orphans would be hidden
	startAll(far)
	mendRest()
	w.runFor(5 * second)
	if heard {
		mendSource()
		w.runFor(3 * second)
	}

	copied := func() uint64 { return heir[0].node.Status().Counters.CopiedBytes }
	before := copied()
	mendHeir()
	if !w.runUntil(w.now+recoverWithin, func() bool { return copied() > before }) {
		w.failf("%v copied nothing", heir[0])
	}
	w.runFor(stamp.Time(w.IntN(int(300 * ms))))
	source[0].stop(ms)
	source[0].disk.batches, source[0].disk.whole, source[0].damaged = nil, false, true
	source[0].start()
	if !heard {
		mendSource()
	}
	mendPeers()
	mendThird()
	w.runFor(5 * second)
	for _, orphan := range orphans {
		first := w.get(heir[0], orphan.keys[0], newSession())
		for _, m := range w.machines {
			w.shows(w.get(m, orphan.keys[0], newSession()), first.got...)
		}
	}
}

// A newcomer has copied a result that had yet to settle, and its group then loses that with its power.
func TestAResultThatOneReplicaHasSavedFromALossReachesAll(t *testing.T) {
	direct(t, Disaster, []int{4, 3}, homed(asItIs), func(w *world) {
		holders, newcomer := w.machines[:3], w.machines[3]
		w.runFor(second)
		mendFar := w.isolateRegion(1)
		backUp(holders)
		w.expectReply(holders[0], w.seatDecision("SET", "held", "NX"), "OK")
		w.edit(0, func(region *topology.Region) { region.Groups[0][0].Next = topology.Claim{Node: newcomer.id, Grant: 2} })
		newcomer.learn(w.control.current)
		w.stepUntil("a copy", func() bool { return newcomer.node.Status().Counters.CopiedBytes > 0 })
		restore(holders)
		w.destroyed(0, w.groups(0)[0])
		startAll(holders)
		mendFar()
		w.runFor(10 * second)
		w.expectSeat("held")
	})
}
