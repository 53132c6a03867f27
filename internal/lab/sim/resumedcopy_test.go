package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// As in TestAReplicaThatResumesShowsNoWriteThatTwoMachinesCanLose, but a new region copies the replica.
func TestAReplicaThatResumesGivesNoCopyOfAWriteThatTwoMachinesCanLose(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.lateRegion, p.length = true, 1e6*hour }, func(w *world) {
		holder := w.machines[0]
		w.length = second
		w.runFor(second)
		w.control.away = true
		w.machines[2].stop(ms)
		w.runFor(second)
		for _, m := range w.machines[:2] {
			m.disk.slowTill, m.disk.slowSync = w.now+3*second, 3*second
		}
		write := w.issue(gateway.Op{Kind: gateway.Set}, fare, holder, newSession(), nil)
		w.send(write, 0)
		w.runFor(30 * ms)
		w.edit(0, func(region *topology.Region) {
			region.Groups[0][0].Next = topology.Claim{Node: holder.id, Grant: 2}
		})
		mend := w.cutBetween(w.machines[1:2], w.regions[1])
		w.addRegion(1)
		w.runFor(100 * ms)
		for end := w.now + 8*second; w.now < end; w.runFor(20 * ms) {
			w.get(w.regions[1][0], fare, newSession())
		}
		w.shows(w.get(w.regions[1][0], fare, newSession()), write.write.number)
		mend()
		w.machines[2].start()
		w.control.away = false
	})
}
