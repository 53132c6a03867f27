package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The last replica logs a write whose past went with the other two. It commits that only
// when it stands aside, by which time another group has announced a restart.
func TestAWriteThatARefoundingCommitsCountsAsADependent(t *testing.T) {
	for name, restarts := range map[string]bool{"it runs on": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{6}, twoShards, func(w *world) {
				const replacedKey, dependentKey = 0, 2 // of one shard
				last, pair, others := w.machines[0], w.machines[1:3], w.machines[3:]
				replaced := w.setSoon(last, replacedKey).write.number
				w.runFor(second)
				mend := w.cutBetween(w.machines[:1], pair)
				booking := w.set(pair[0], replacedKey, newSession())
				w.send(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(0)}, dependentKey, last, booking, nil), 0)
				w.runFor(ms)
				w.wipe(pair)
				startAll(pair)
				w.runFor(2 * second)
				if restarts {
					last.stop(ms)
					last.start()
				}
				w.runFor(second)
				stopAll(others)
				startAll(others)
				w.runFor(3 * second)
				mend()
				w.awaitReady()
				w.runFor(second)
				if read := w.ask(&call{m: last, keys: []int{replacedKey, dependentKey}, session: newSession()}); read.got[0] == replaced && read.got[1] >= 0 {
					w.failf("a write is shown beside the replaced value")
				}
			})
		})
	}
}
