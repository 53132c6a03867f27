package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// These stories show what a want of memory or processors still costs; see open_test.go.

// A minute's tombstones are as large as the keys that follow them, and nothing counts them.
// The bound's fixed 200 MiB are left out, since they hide this only on small nodes.
func TestLongKeysThatLiveOverAMinuteKeepWithinTheDisk(t *testing.T) {
	const limit, life = 16 << 20, 70 * second
	expectToPassBound(t, "may take", []int{3}, func(p *plan) { slowHeartbeat(p); p.memory = limit }, func(w *world) {
		m := w.machines[0]
		fill := func(keyBytes int) {
			if _, err := w.setMany(m, limit*7/10/keyBytes, keyBytes, life, 1); err != nil {
				w.failf("the keys did not fit: %v", err)
			}
		}
		fill(keyspace.MaxKeyBytes)
		w.runFor(life + second)
		fill(keyspace.MaxKeyBytes - 1)
		w.runFor(second)
		// The state is in the journal twice as a checkpoint ends, and the tombstones are in the scratch file too.
		if disk := 3*m.node.CheckpointBytes() - m.arenas.Bytes(); disk > 3*limit {
			w.failf("%v may take %d%% of its memory limit on disk", m, 100*disk/limit)
		}
	})
}

// Values leave the logs no room to borrow, so whole shards are copied.
func TestASmallBacklogConvergesWithinASecondOnFullNodes(t *testing.T) {
	const limit, keyBytes = 16 << 20, 1500
	farApart := func(p *plan) { p.memory, p.wan[0][1], p.wan[1][0] = limit, 112*ms, 112*ms }
	expectToPassBound(t, "writes after", []int{3, 3}, farApart, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		_, _ = w.setMany(m, limit*7/10/keyBytes, keyBytes, 0, 1)
		w.runFor(2 * second)
		mend := w.isolateRegion(1)
		w.runFor(3 * second)
		_, _ = w.setMany(m, 1500_000/keyBytes, keyBytes, 0, 1)
		mend()
		w.runFor(convergeWithin)
		w.visibleBy(w.regions[1][0], 0, convergeWithin)
	})
}

// The node takes its peers' silence for queueing, and waits on.
func TestANodeThatIsShortOfProcessorsAnswersReadsInTime(t *testing.T) {
	longRounds := func(p *plan) { p.tuning.FullRound = 1 << 20 }
	expectFailure(t, "reads on a busy machine", "a read took", Chaos, []int{4}, longRounds, func(w *world) {
		entry := w.machines[3]
		w.load(entry, 100, 50)
		w.runFor(second)
		w.strained = true
		for _, m := range w.machines {
			m.wait, m.waitEnds = 2*ms, w.now+recoverWithin
		}
		for lag := ms; lag < 70*ms; lag += ms {
			for _, p := range pipesBetween(w.machines[:3], w.machines[3:]) {
				p.lag = lag
			}
			c := plainRead(entry, 0)
			c.then = func(*call) {
				if c.op.Err == nil && w.now-c.start > readWithin {
					w.failf("a read took %v", (w.now - c.start).Duration())
				}
			}
			w.send(c, 0)
			w.runFor(20 * ms)
		}
	})
}
