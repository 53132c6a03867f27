package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// A move that is called off gives a holder a new grant, so it resumes with no restart to sync
// its journal. The write settles meanwhile, and is on two slow disks only.
func TestAReplicaThatResumesShowsNoWriteThatTwoMachinesCanLose(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		holder := w.machines[0]
		w.runFor(second)
		w.control.away = true
		w.machines[2].stop(ms)
		w.runFor(second)
		for _, m := range w.machines[:2] {
			m.disk.slowTill, m.disk.slowSync = w.now+second, second
		}
		write := w.issue(gateway.Op{Kind: gateway.Set}, fare, holder, newSession(), nil)
		w.send(write, 0)
		w.runFor(30 * ms)
		w.edit(0, func(region *topology.Region) {
			region.Groups[0][0].Next = topology.Claim{Node: holder.id, Grant: 2}
		})
		for end := w.now + 2*second; w.now < end; w.runFor(10 * ms) {
			w.get(holder, fare, newSession())
		}
		w.shows(w.get(holder, fare, newSession()), write.write.number)
		w.machines[2].start()
		w.control.away = false
	})
}
