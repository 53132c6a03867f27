package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// These stories show what is still open around fills and exports; see open_test.go.

// The bound's fixed 200 MiB are left out, since they only put this off. Without a lease, the same deletes fit.
func TestDeletesOfAbsentKeysUnderALeaseKeepWithinTheDisk(t *testing.T) {
	const limit, rounds, pause = 16 << 20, 4, 5 * second
	expectToPassBound(t, "may take", []int{3}, func(p *plan) { slowHeartbeat(p); p.memory, p.tuning.Grace = limit, second }, func(w *world) {
		m := w.machines[0]
		w.retain(m, w.now+10*rounds*pause)
		for round := range rounds {
			for i := range limit / 2 / keyspace.MaxKeyBytes {
				w.must(m, fmt.Sprintf("%d%0*d", round, keyspace.MaxKeyBytes-1, i), node.Op{Kind: node.Del})
			}
			// The state is in the journal twice as a checkpoint ends.
			if disk := 2 * m.node.CheckpointBytes(); disk > 3*limit {
				w.failf("%v may take %d%% of its memory limit on disk", m, 100*disk/limit)
			}
			w.runFor(pause)
		}
	})
}

// An export asks each node that it reads whether its replicas have caught up, and this one has none.
func TestAScanThatIsForwardedToAWakingNodeHasWhatItsRegionShowed(t *testing.T) {
	apart := func(p *plan) { p.wan[0][1], p.wan[1][0] = 33*ms, 33*ms }
	expectToPassBound(t, "a scan lacks", []int{4, 3}, apart, func(w *world) {
		entry, paused := w.outsider(), w.machine(w.groups(0)[0][0].Holder.Node)
		for round := range 12 {
			key := fmt.Sprint("fare:", round)
			w.runFor(3 * second)
			paused.pause()
			w.runFor(300 * ms)
			w.do(w.regions[1][1], key, node.Op{Kind: node.Set, Value: []byte("480")})
			w.runFor(200 * ms)
			shown := !slices.ContainsFunc(w.regions[0], func(m *machine) bool { return m != paused && m != entry && w.scanFor(m, key) != nil })
			w.runFor(1500 * ms) // as long as an export waits for a node's report
			paused.resume()
			for end := w.now + 20*ms; shown && w.now < end; w.runFor(ms / 10) {
				if errors.Is(w.scanFor(entry, key), errNotListed) {
					w.failf("a scan lacks %s, which both peers of %v had listed", key, paused)
				}
			}
		}
	})
}

var errNotListed = errors.New("not listed")

func (w *world) scanFor(m *machine, key string) error {
	for cursor := uint64(0); ; {
		page := w.await(m, &node.Op{Kind: node.Scan, Plain: true, Cursor: cursor})
		if page.Err != nil || slices.ContainsFunc(page.Results, func(r node.Result) bool { return string(r.Value) == key }) {
			return page.Err
		}
		if cursor = page.Cursor; cursor == 0 {
			return errNotListed
		}
	}
}
