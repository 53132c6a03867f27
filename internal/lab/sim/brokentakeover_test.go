package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// beginTakeover moves a replica of the first shard to the last machine, which cannot reach its holder.
func (w *world) beginTakeover(moved int) (mend func()) {
	newcomer := w.machines[6]
	mend = w.cutBetween(w.machines[moved:moved+1], w.machines[6:])
	w.edit(0, func(region *topology.Region) {
		region.Groups[0][moved].Next = topology.Claim{Node: newcomer.id, Grant: 2}
	})
	w.awaitReplica(newcomer, replica.Taking)
	return mend
}

func (w *world) awaitReplica(m *machine, state replica.State) {
	in := func(s replica.Status) bool { return s.State == state }
	for end := w.now + recoverWithin; w.now < end && !slices.ContainsFunc(m.node.Status().Replicas, in); {
		w.runFor(50)
	}
}

// loseDiskWhileBusy empties a disk, after which another shard takes a write that depends on the present.
func (w *world) loseDiskWhileBusy(m *machine) {
	restore([]*machine{m})
	w.rebuiltFrom = w.now
	w.destroyed(0, w.groups(0)[0])
	w.set(w.machines[3], hold, w.set(w.machines[3], hold, newSession()))
}

// One peer fences the old holder, and the other loses its disk before it can.
func TestTwoFaultsAmidATakeoverCostOnlyTime(t *testing.T) {
	for i := range 6 {
		moved, wiped := i/2, (i/2+1+i%2)%3
		t.Run(fmt.Sprint(moved, " moves and ", wiped, " is wiped"), func(t *testing.T) {
			direct(t, Disaster, []int{7}, twoShards, func(w *world) {
				holder := w.machines[moved]
				resident, wrote := w.writeAll(holder)
				w.runFor(second)
				mend := w.beginTakeover(moved)
				w.loseDiskWhileBusy(w.machines[wiped])
				w.send(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(0)}, 2, holder, newSession(), nil), 0)
				uncommitted := w.lastWrite()
				w.runFor(second)
				mend()
				w.machines[wiped].start()
				w.awaitReady()
				w.runFor(second)
				w.shows(w.get(holder, fare, resident), wrote[fare])
				w.shows(w.get(holder, 2, newSession()), uncommitted)
			})
		})
	}
}

// The peer that is left never heard the newcomer act.
func TestANewcomerThatActedUnseenLeavesNoReplacedValue(t *testing.T) {
	direct(t, Disaster, []int{7}, twoShards, func(w *world) {
		holder, left, peer, newcomer := w.machines[0], w.machines[1:2], w.machines[2], w.machines[6]
		_, wrote := w.writeAll(holder)
		w.runFor(second)
		mend := w.beginTakeover(0)
		w.awaitReplica(newcomer, replica.Active)
		mendLeft := w.cutBetween(left, []*machine{peer, newcomer})
		w.runFor(100 * ms)
		w.set(w.machines[3], hold, w.set(peer, fare, newSession()))
		restore([]*machine{newcomer})
		w.loseDiskWhileBusy(peer)
		w.runFor(second)
		mend()
		mendLeft()
		startAll([]*machine{peer, newcomer})
		w.awaitReady()
		w.runFor(second)
		if w.get(holder, fare, newSession()).got[0] == wrote[fare] {
			w.failf("a read gave the replaced value")
		}
	})
}
