package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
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

func TestABusyNodeWaitsForAStarvedReplicasReportsButNotForAPausedOnes(t *testing.T) {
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
