package sim

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// These stories show bounds that do not hold, and that docs/reference/known-issues.md describes.
// Each is long, and so has one timing.

func expectToPassBound(t *testing.T, known string, nodes []int, adjust func(*plan), script func(*world)) {
	t.Parallel()
	if err := playStory(0, Chaos, nodes, adjust, script); err == nil {
		t.Error("this passes now, so make it an ordinary test")
	} else if strings.Contains(err.Error(), known) {
		t.Logf("expected to fail, for a known issue: %v", err)
	} else {
		t.Errorf("it fails in another way: %v", err)
	}
}

// throttle has a pipe carry so many bytes a millisecond, until the faults end.
func (w *world) throttle(p *pipe, bytes int) {
	var paced *byte
	var step func()
	step = func() {
		if len(p.items) > 0 && len(p.items[0].batch) > 0 && paced != &p.items[0].batch[0] {
			first := &p.items[0]
			paced, first.at = &first.batch[0], max(first.at, w.now+stamp.Time(len(first.batch)/bytes)*ms)
		}
		if !w.healed {
			w.after(ms, step)
		}
	}
	step()
}

// A region that copies does not slow the writers, as one that follows their logs does.
func TestACopyEndsThoughWritesExceedItsLink(t *testing.T) {
	expectToPassBound(t, "shows region 0's writes after", []int{3, 3}, func(p *plan) { smallSteps(p); p.tuning.LogBytes = 10_000 }, func(w *world) {
		w.runFor(second)
		for _, p := range pipesBetween(w.regions[0], w.regions[1]) {
			w.throttle(p, 20)
		}
		mend, m := w.isolateRegion(1), w.machines[0]
		w.load(m, 1e6, ms/2)
		w.runFor(3 * second)
		mend()
		w.runFor(12 * second)
		w.visibleBy(w.regions[1][0], 0, 10*second)
	})
}

func TestANodeThatEvictsKeepsWithinItsDisk(t *testing.T) {
	const limit, bound = 16 << 20, 3*16<<20 + 200<<20
	expectToPassBound(t, "may take", []int{3}, func(p *plan) { slowHeartbeat(p); p.memory, p.evict = limit, true }, func(w *world) {
		m := w.machines[0]
		_, _ = w.setMany(m, bound/3/keyspace.MaxKeyBytes+2000, keyspace.MaxKeyBytes, ms, 1)
		// The state is in the scratch file, and twice in the journal as a checkpoint ends.
		if disk := 3 * m.node.CheckpointBytes(); disk > bound {
			w.failf("%v may take %d MiB of disk", m, disk>>20)
		}
	})
}

// Their tombstones are charged as if as many came in every minute.
func TestANodeWhoseLongKeysHaveAllEndedTakesWrites(t *testing.T) {
	const limit = 128 << 20
	expectToPassBound(t, "an empty cache gave OOM", []int{3}, func(p *plan) { slowHeartbeat(p); p.memory = limit }, func(w *world) {
		m := w.machines[0]
		if _, err := w.setMany(m, limit*77/100/keyspace.MaxKeyBytes, keyspace.MaxKeyBytes, 20*second, 5); err != nil {
			w.failf("the keys did not fit: %v", err)
		}
		w.runFor(20 * second)
		for end := w.now + 60*second; w.now < end; w.runFor(second) {
			if err := w.do(m, "fare", gateway.Op{Kind: gateway.Set}).Err; err != nil {
				w.failf("an empty cache gave %v", err)
			}
		}
	})
}
