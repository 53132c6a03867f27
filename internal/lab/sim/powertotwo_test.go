package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Two machines lose power. The shard with more keys takes longer to refound, and meanwhile
// the other takes writes.
func TestARestartBetweenTwoRefoundingsHidesNothing(t *testing.T) {
	direct(t, Disaster, []int{3}, slowToGather, func(w *world) {
		pair := w.machines[:2]
		wrote := w.fillShard(doomedKey)
		w.cutPowerTo(pair)
		startAll(pair)
		w.book(w.machines[2])
		w.runUntil(w.now+recoverWithin, func() bool { return pair[1].node.Status().Replicas[sparedKey].Serving })
		w.runFor(400 * ms)
		if pair[0].node.Status().Replicas[doomedKey].State == replica.Active {
			w.failf("both groups are back already")
		}
		w.crashFor(pick(w.dice, pair...), ms)
		w.expectNothingDropped(wrote)
	})
}

// The third machine commits its unconfirmed write as it stands aside. The group knows that it
// has lost nothing, and so needs no inquest, which the cut would hold up.
func TestASurvivorsUnconfirmedWriteIsNoSignOfALoss(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		turn := w.Perm(3)
		survivor, pair := w.machines[turn[0]], []*machine{w.machines[turn[1]], w.machines[turn[2]]}
		w.control.away = true
		w.runFor(second)
		_, wrote := w.writeAll(survivor)
		mend := w.isolateRegion(1)
		w.cutPowerTo(pair)
		w.submitSet(survivor, numberedKey(0))
		w.runFor(second)
		startAll(pair)
		w.endWait(w.machines[0])
		w.expectState(w.machines[0], replica.Active)
		mend()
		w.expectNothingDropped(wrote)
	})
}

// The two had been waiting for their disks for seconds, so those end long before they stopped.
func TestSlowDisksThatLosePowerAreNoBackups(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		pair := w.machines[:2]
		w.control.away = true
		w.runFor(second)
		_, wrote := w.writeAll(w.machines[2])
		for _, m := range pair {
			m.disk.slowTill, m.disk.slowSync = w.now+hour, hour
			m.beginSync()
		}
		w.runFor(3 * second)
		mend := w.isolateRegion(1)
		for _, m := range pair {
			m.disk.slowTill = 0
			m.cutPower(0)
		}
		w.cutPowerTo(pair)
		startAll(pair)
		w.endWait(pair[0])
		w.expectState(pair[0], replica.Active)
		mend()
		w.expectNothingDropped(wrote)
	})
}

// A replica of another shard takes longer to copy its peers than a roll call may.
func TestALongCopyHoldsUpNoInquest(t *testing.T) {
	direct(t, Disaster, []int{6}, func(p *plan) { slowToGather(p); p.tuning.CopyRate /= 4 }, func(w *world) {
		wrote := w.fillShard(sparedKey)
		w.cutPowerTo(w.machines[3:])
		w.destroyed(0, w.groups(0)[doomedKey])
		restore(w.machines[:1])
		startAll(w.machines)
		w.runFor(9 * second)
		w.expectState(w.machines[0], replica.Waiting)
		w.expectNothingDropped(wrote)
	})
}

// The third machine keeps its power, and is still copying when the founder, or the other, loses power again.
func TestASecondLossOfPowerWhilePeersCopyHidesNothing(t *testing.T) {
	for victim, role := range []string{"the founder", "a peer"} {
		t.Run(role, func(t *testing.T) {
			direct(t, Disaster, []int{3}, slowToGather, func(w *world) {
				pair := w.machines[:2]
				wrote := w.fillShard(doomedKey)
				w.cutPowerTo(pair)
				startAll(pair)
				w.book(w.machines[2])
				for range 2 {
					w.runUntil(w.now+recoverWithin, func() bool { return pair[0].node.Status().Replicas[doomedKey].State == replica.Active })
					w.runFor(w.between(20*ms, 200*ms))
					w.cutPowerTo(pair[victim:][:1])
					startAll(pair)
				}
				w.expectNothingDropped(wrote)
			})
		})
	}
}

// book has m keep starting sessions of two writes on the spared shard, for some seconds.
func (w *world) book(m *machine) {
	key := [][]byte{fmt.Appendf(nil, "{%s}:cart", w.keys[sparedKey].name)}
	for i := range stamp.Time(500) {
		w.after(i*10*ms, func() {
			m.enter()
			m.node.Submit(&gateway.Op{Kind: gateway.Set, Keys: key, Done: func(first *gateway.Op) {
				second := &gateway.Op{Kind: gateway.Set, Keys: key, Token: first.Token, Done: func(*gateway.Op) {}}
				w.after(0, func() {
					m.enter()
					m.node.Submit(second)
					m.leave()
				})
			}})
			m.leave()
		})
	}
}

func (w *world) expectNothingDropped(wrote []int) {
	w.runFor(10 * second)
	w.awaitReady()
	w.expectValues(w.machines, wrote)
}

func slowToGather(p *plan) { p.shards, p.tuning.CopyBytes, p.tuning.CopyRate = 2, 1000, 40<<10 }

// fillShard writes each key, and many more of one shard.
func (w *world) fillShard(shard keyspace.Shard) (wrote []int) {
	_, wrote = w.writeAll(w.machines[0])
	for i := range 4000 {
		if key := numberedKey(i); keyspace.ShardOf(key[0], w.shards) == shard {
			w.submitSet(w.machines[0], key)
		}
	}
	w.runFor(2 * second)
	return wrote
}

// cutPowerTo takes only the last batches, since disks sync in the background.
func (w *world) cutPowerTo(machines []*machine) {
	for _, m := range machines {
		m.cutPower(max(m.disk.unsynced-w.IntN(4), 0))
		m.damaged = true
	}
	w.rebuiltFrom = w.now
	w.destroyed(0, w.groups(0)[0])
}
