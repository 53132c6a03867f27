package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A crash leaves a healthy replica and a starved one. Each plain read waits at the first for the second's reports.
func TestReadsThatWaitForAStarvedReplicaAreNotSentToIt(t *testing.T) {
	for _, lag := range []stamp.Time{30 * ms, 100 * ms} {
		t.Run(lag.Duration().String(), func(t *testing.T) {
			flow(t, []int{4}, asItIs, func(w *world) {
				entry, healthy := w.seatEntry()
				others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == entry || m == healthy })
				slow := others[0]
				defer w.starve(slow, hunger{gap: 4 * ms, near: lag})()
				w.crashFor(others[1], 10*second)
				const reads = 2000
				var ops []*gateway.Op
				asked := w.watchAsks(entry)
				for i := range 300 + reads {
					if i == 300 { // by now the entry node knows how late the replica is
						*asked = nil
					}
					ops = append(ops, entry.together(gateway.Op{Plain: true})...)
					w.runFor(ms)
				}
				w.awaitAll(ops)
				if copies := len(slices.DeleteFunc(*asked, func(m *machine) bool { return m != slow })); copies > reads/100 {
					w.failf("flood: the starved replica was sent %d of %d reads", copies, reads)
				}
			})
		})
	}
}

// twoGroups runs a story in a region whose two shards share no node. It gives a key of each, and each one's machines.
func twoGroups(t *testing.T, story func(w *world, keys [][]byte, groups [2][]*machine)) {
	flow(t, []int{6}, func(p *plan) { p.shards, p.clients = 2, 0 }, func(w *world) {
		keys := [][]byte{w.keyIn(0, "seat"), w.keyIn(1, "seat")}
		var groups [2][]*machine
		for shard := range groups {
			for _, replica := range w.groups(0)[shard] {
				groups[shard] = append(groups[shard], w.machine(replica.Holder.Node))
			}
			op := w.seatOp(gateway.Set, []byte("free"))
			op.Keys = keys[shard : shard+1]
			w.insist(groups[shard][0], op)
		}
		if slices.ContainsFunc(groups[0], func(m *machine) bool { return m.holds(1) }) {
			w.failf("the groups share a node")
		}
		w.runFor(second)
		story(w, keys, groups)
	})
}

// One session reads the sound shard, whose key keeps changing, and then both in a snapshot.
func TestSnapshotsAreAnsweredInTimeWhileAGroupsReportsAreLate(t *testing.T) {
	for _, h := range []hunger{{gap: 4 * ms, near: 60 * ms}, {gap: 4 * ms, near: 130 * ms}, {gap: 4 * ms, near: 400 * ms}, {gap: 70 * ms}} {
		t.Run(fmt.Sprint(h.gap.Duration(), "+", h.near.Duration()), func(t *testing.T) {
			twoGroups(t, func(w *world, keys [][]byte, groups [2][]*machine) {
				entry := groups[1][0]
				defer w.starve(groups[0][1], h)()
				w.runFor(second)
				w.crashFor(groups[0][2], 20*second)
				w.runFor(2 * second)
				for range 200 {
					write := w.seatOp(gateway.Set, []byte("free"))
					write.Keys = keys[1:]
					w.insist(entry, write)
					w.runFor(10 * ms)
					began := w.now
					first := entry.together(gateway.Op{Keys: keys[1:]})
					w.expectAll(first, "free")
					both := entry.together(gateway.Op{Keys: keys, Token: first[0].Token})
					if w.expectAll(both, "free"); w.now-began > readWithin {
						w.failf("late: the reads took %v", (w.now - began).Duration())
					}
				}
			})
		})
	}
}

func TestAReadThatNeedsAStarvedReplicasReportIsRefusedInTimeAndItsRetryAnswered(t *testing.T) {
	twoGroups(t, func(w *world, keys [][]byte, groups [2][]*machine) {
		entry := groups[1][0]
		defer w.starve(groups[0][1], hunger{gap: 4 * ms, near: 300 * ms})()
		w.crashFor(groups[0][2], 20*second)
		for range 200 { // by then the entry node knows which replica is the quick one
			entry.together(gateway.Op{Keys: keys})
			w.runFor(10 * ms)
		}
		entry.node.ShareRounds(12 * ms)
		defer entry.node.ShareRounds(0)
		write := w.seatOp(gateway.Set, []byte("free"))
		write.Keys = keys[1:]
		read := gateway.Op{Keys: keys, Token: w.insist(entry, write).Token}
		refused := entry.together(read)
		if w.runFor(readWithin + 2*12*ms); !refused[0].Refused() {
			w.failf("the read was answered, or still waits")
		}
		w.runFor(300 * ms)
		w.expectAll(entry.together(read), "free")
	})
}

func TestOnlyALateGroupHoldsItsRegionsFloorBack(t *testing.T) {
	for name, strike := range map[string]func(*world, []*machine){
		"one starved replica": func(w *world, group []*machine) {
			w.after(5*second, w.starve(group[0], hunger{gap: 4 * ms, near: 200 * ms}))
		},
		"a group that is down": func(w *world, group []*machine) {
			w.pauseFor(group[0], 10*second)
			w.crashFor(group[1], 10*second)
		},
		"a group that was late": func(w *world, group []*machine) {
			w.crashFor(group[1], 10*second)
			feed := w.starve(group[0], hunger{gap: 4 * ms, near: 700 * ms})
			w.runFor(2 * second)
			feed()
		},
	} {
		t.Run(name, func(t *testing.T) {
			twoGroups(t, func(w *world, keys [][]byte, groups [2][]*machine) {
				strike(w, groups[0])
				w.runFor(2 * second)
				for i := range 50 {
					write := w.seatOp(gateway.Set, fmt.Append(nil, i))
					write.Keys = keys[1:]
					w.insist(groups[1][0], write)
					w.runFor(nodeview.IdleBeat)
					w.expectAll(groups[1][1].together(gateway.Op{Keys: keys[1:]}), fmt.Sprint(i))
				}
				w.runFor(3 * second)
			})
		})
	}
}

func TestAWriteWaitsForAStarvedReplicaThatItNeeds(t *testing.T) {
	flow(t, []int{4}, asItIs, func(w *world) {
		entry, healthy := w.seatEntry()
		others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == entry || m == healthy })
		defer w.starve(others[0], hunger{gap: 4 * ms, near: 200 * ms})()
		w.runFor(second)
		w.crashFor(others[1], 10*second)
		refused := 0
		for i := range 1000 {
			op := w.seatOp(gateway.Set, []byte("taken"))
			op.Keys = [][]byte{fmt.Append(nil, "seat:", i)}
			op.Done = func(op *gateway.Op) {
				if op.Err != nil && i >= 200 { // by then the entry node knows how late the replica is
					refused++
				}
			}
			entry.submit(&op)
			w.runFor(2 * ms)
		}
		if w.runFor(2 * second); refused > 0 {
			w.failf("%d writes were refused", refused)
		}
	})
}

func TestABusyNodeAnswersBesideAStarvedReplicaAndRefusesInTimeBesideAPausedOne(t *testing.T) {
	for name, paused := range map[string]bool{"starved": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			flow(t, []int{4}, asItIs, func(w *world) {
				entry, healthy := w.seatEntry()
				others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == entry || m == healthy })
				w.crashFor(others[1], 10*second)
				if paused {
					w.pauseFor(others[0], 10*second)
				} else {
					defer w.starve(others[0], hunger{gap: 4 * ms, near: 130 * ms})()
				}
				entry.node.ShareRounds(12 * ms)
				defer entry.node.ShareRounds(0)
				var ops []*gateway.Op
				for i := range 400 {
					if read := entry.together(gateway.Op{Keys: [][]byte{seat, []byte("other")}}); i >= 100 {
						ops = append(ops, read...)
					}
					w.runFor(5 * ms)
				}
				if !paused {
					w.expectAll(ops, "free")
					return
				}
				if w.runFor(readWithin); slices.ContainsFunc(ops, func(op *gateway.Op) bool { return !op.Refused() }) {
					w.failf("a read was answered, or still waits")
				}
			})
		})
	}
}
