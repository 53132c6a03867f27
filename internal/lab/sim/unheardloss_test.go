package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// beginSessions keeps reading each key with new tokens, and returns the last reads that got values.
func (w *world) beginSessions(machines []*machine, d stamp.Time) (reads []*call) {
	for end := w.now + d; w.now < end; w.runFor(2 * ms) {
		for key := range w.keys {
			read := &call{m: pick(w.dice, machines...), keys: []int{key}, session: newSession()}
			read.then = func(*call) {
				if read.op.Err == nil && read.got[0] != oracle.Miss {
					reads = append(reads, read)
				}
			}
			w.send(read, 0)
		}
	}
	w.runFor(second)
	return reads[max(len(reads)-100, 0):]
}

// expectLossFor checks that sessions whose values have been dropped are told so.
func (w *world) expectLossFor(reads []*call) {
	for _, read := range reads {
		if again := w.get(read.m, read.keys[0], read.session); !errors.Is(again.op.Err, gateway.ErrLost) {
			w.failf("%v got w%v, and then w%v and %v", read, read.got, again.got, again.op.Err)
		}
	}
	w.shows(w.get(w.machines[0], 2, newSession()), oracle.Miss)
}

// A node that is down keeps the founders from learning that nothing depends on lost writes.
func TestASessionThatBeginsDuringARecoveryGetsItsValueOrLost(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, func(p *plan) { p.shards = 4 }, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.writeAll(east[0])
		w.runFor(second)
		east[2].stop(ms)
		w.wipe(west)
		w.giveUp(1, w.groups(1)[0], west)
		startAll(west)
		w.expectLossFor(w.beginSessions(east[:2], 5*second))
		east[2].start()
	})
}

// The replica misses the bar, and then hears of the era from the nodes of the other group.
func TestASessionThatBeginsAtAReplicaWhichIsCutOffDuringARecoveryGetsItsValueOrLost(t *testing.T) {
	direct(t, Disaster, []int{6, 3}, func(p *plan) { p.shards = 4 }, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.writeAll(east[0])
		w.runFor(second)
		east[5].stop(ms)
		w.wipe(west)
		w.giveUp(1, w.groups(1)[0], west)
		startAll(west)
		w.runFor(5900 * ms) // the founders are about to give up on the node that is down
		mend := w.cutBetween(east[:1], slices.Concat(east[1:3], west))
		reads := slices.DeleteFunc(w.beginSessions(east[:1], 800*ms), func(c *call) bool { return c.keys[0] > 1 })
		mend()
		w.runFor(5 * second)
		w.expectLossFor(reads)
		east[5].start()
	})
}

// Both later groups lack the region's last writes, and one hears late that the operator has accepted that.
func TestASessionThatBeginsAsALossIsAcceptedGetsItsValueOrLost(t *testing.T) {
	direct(t, Chaos, []int{9, 3}, func(p *plan) { retiring(p); p.shards = 3 }, func(w *world) {
		down, late := w.regions[0][3:], w.regions[0][6:]
		w.writeAll(down[0])
		w.runFor(second)
		stopAll(down)
		w.runFor(3 * second)
		w.stopLastRegion()
		startAll(down)
		w.lostRegion, w.control.away = 1<<1, true
		w.retire()
		w.runFor(sealWithin)
		for _, m := range late {
			m.mapsFrom = w.now + second
		}
		w.mayLoseEveryWrite()
		w.control.away = false
		w.runFor(operatorLooksEvery + 100*ms)
		w.expectLossFor(slices.DeleteFunc(w.beginSessions(late, 200*ms), func(c *call) bool { return c.keys[0] != 2 }))
	})
}
