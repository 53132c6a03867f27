package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

const salvageLimit = 2 << 20

func smallSalvage(p *plan) {
	p.shards, p.memory, p.tuning.CopyBytes = 4, salvageLimit, 8<<10
}

// restoreFullRegion has a region fill its memory before a restore, and again behind a cut.
// It returns the most that a node of the other region counts after the healing.
func (w *world) restoreFullRegion() (peak int64) {
	const keyBytes, keys = 2000, salvageLimit * 6 / 10 / 2000
	near, far := w.regions[0], w.regions[1]
	w.setSoon(far[0], fare)
	w.takeBackup(far)
	w.awaitReady()
	_, _ = w.setMany(far[0], keys, keyBytes, 0, 1)
	w.runFor(second)
	mend := w.isolateRegion(1)
	w.restoreWhole(far)
	startAll(far)
	w.endWait(far[0])
	w.awaitReady()
	_, _ = w.setMany(far[0], keys, keyBytes+1, 0, 1)
	w.runFor(second)
	mend()
	for end := w.now + 15*second; w.now < end; w.runFor(10 * ms) {
		for _, m := range near {
			peak = max(peak, m.node.Status().MemoryBytes)
		}
	}
	return peak
}

// Without its rests, the search takes over three times the limit.
func TestASalvageWaitsForMemoryAndStillEnds(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, smallSalvage, func(w *world) {
		if peak := w.restoreFullRegion(); peak > 2*salvageLimit {
			w.failf("a node used %d%% of its limit", 100*peak/salvageLimit)
		}
		for _, m := range w.machines {
			if used := m.node.Status().MemoryBytes; used > salvageLimit {
				w.failf("%v still uses %d%% of its limit", m, 100*used/salvageLimit)
			}
		}
	})
}

// Repeats cannot wait on disk, and do not settle while the cut waits for a copy.
func TestANodeKeepsItsMemoryLimitAfterARestore(t *testing.T) {
	expectFailure(t, "memory after a restore", "of its limit", Disaster, []int{3, 3}, smallSalvage, func(w *world) {
		if peak := w.restoreFullRegion(); peak > salvageLimit {
			w.failf("a node used %d%% of its limit", 100*peak/salvageLimit)
		}
	})
}

// One replica alone has the deletes that region 1 lost, and its search takes longer than tombstones are kept.
func TestNoPurgeOvertakesASalvage(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, func(p *plan) { shortGrace(p); p.tuning.CopyBytes = 1000 }, func(w *world) {
		near, far := w.regions[0], w.regions[1]
		for key := range w.keys {
			w.setSoon(far[0], key)
		}
		_, _ = w.setMany(near[0], 20_000, 8, 0, 10)
		w.runFor(2 * second)
		w.takeBackup(far)
		w.awaitReady()
		w.runFor(second)
		source, rest := near[:1], near[1:]
		mendRest, mendPeers := w.cutBetween(rest, far), w.cutBetween(source, rest)
		var deletes []*call
		for key := range w.keys {
			deletes = append(deletes, w.ask(w.issue(gateway.Op{Kind: gateway.Del}, key, far[0], newSession(), nil)))
		}
		w.runFor(300 * ms)
		mendSource := w.cutBetween(source, far)
		w.restoreWhole(far)
		startAll(far)
		mendRest()
		w.runFor(20 * second)
		mendSource()
		mendPeers()
		w.runFor(20 * second)
		w.expectEverywhere(deletes...)
	})
}
