package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// restartInFull is a plain restart, which loses nothing.
func (w *world) restartInFull() {
	stopAll(w.machines)
	w.runFor(second)
	startAll(w.machines)
	w.awaitReady()
	w.runFor(verdictWithin)
}

// Reads of the shard that was not restored replace the times that give the session away.
func TestASessionOfALostHistoryStaysLostThroughFurtherRestarts(t *testing.T) {
	for name, op := range map[string]func(*world, session) *call{
		"a read": func(w *world, s session) *call { return w.get(w.machines[0], fare, s) },
		"a write": func(w *world, s session) *call {
			return w.ask(w.issue(gateway.Op{Kind: gateway.Set}, hold, w.machines[3], s, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{6}, twoShards, func(w *world) {
				lost := w.destroyByRestore(w.machines[:3])
				w.awaitReady()
				w.runFor(2 * verdictWithin)
				for range 2 {
					w.set(w.machines[3], hold, newSession())
					w.runFor(second)
					read := w.get(w.machines[3], hold, lost)
					w.expect(nil, read)
					lost = read.session
					w.expect(gateway.ErrLost, op(w, lost))
					w.restartInFull()
				}
				w.expect(gateway.ErrLost, op(w, lost))
				w.expect(nil, op(w, newSession()))
			})
		})
	}
}

// The merge is the Go client's. A server checks what stays joined to it by itself.
func TestAMergeHidesNoLostHistory(t *testing.T) {
	direct(t, Disaster, []int{3}, asItIs, func(w *world) {
		lost := w.destroyByRestore(w.machines)
		w.awaitReady()
		later := w.setSoon(w.machines[0], hold).session
		w.restartInFull()
		later = w.set(w.machines[0], hold, later)
		w.expect(gateway.ErrLost, w.get(w.machines[0], cancelled, lost))

		var both token.Set
		for _, s := range []session{lost, later} {
			part := testutil.Must(token.Parse([]byte(s.token)))
			testutil.NoError(t, both.Add(&part))
		}
		text := both.Append(nil)
		merged := testutil.Must(token.Parse(text))
		checked := merged.Dropped(text)
		if len(checked) != 1 {
			w.failf("%d tokens stay joined to the merge", len(checked))
		}
		lost.token = checked[0].String()
		w.expect(gateway.ErrLost, w.get(w.machines[0], cancelled, lost))
	})
}
