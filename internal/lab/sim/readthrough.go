package sim

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Read-through calls are made beside the clients' own. One may always miss, since it
// then turns to the database. So only its hits are judged, and no session goes on from it.

// readThroughSoon has a copy of a session, which has just been given a row, ask for its key again.
func (w *world) readThroughSoon(key int, s session) {
	if len(w.users) == 0 {
		return
	}
	for range 2 {
		w.after(w.spread(100, 300*ms), func() {
			if !w.healed {
				w.readThrough(pick(w.dice, w.machines...), key, s)
			}
		})
	}
}

func (w *world) readThrough(m *machine, key int, s session) {
	op := &node.Op{Kind: node.Get, Keys: [][]byte{slices.Clone(w.keys[key].name)}, ReadsThrough: true}
	if w.percent(50) {
		op.Load = new(wire.LoadOptions)
	}
	var err error
	if op.Token, err = token.Parse([]byte(s.token)); err != nil {
		w.failf("bad token: %v", err)
	}
	op.Done = func(*node.Op) {
		if op.Err != nil || !op.Results[0].Found {
			return
		}
		w.count("read-through hits checked")
		n, err := numberIn(op.Results[0].Value)
		if err == nil {
			err = w.checkHit(n, s.past.Writes.Or(s.past.Filled).Without(w.atRisk).Without(w.excused(&s)))
		}
		if err != nil {
			w.after(0, func() { w.failf("%v: a read-through of k%d at %v", err, key, m) })
		}
	}
	m.submit(op)
}

// checkHit judges write n, which a read-through gave to a session that knew of some writes and fills.
func (w *world) checkHit(n int, known oracle.Set) error {
	got := w.writes[n]
	if err := w.history.CheckRevision(n, known); err != nil || got.Fill != nil || w.history.ForgetsRevisions {
		return err
	}
	for i := range known.All() {
		switch other := w.writes[i]; {
		case i == n || other.Key != got.Key:
		case got.Revision != 0 && other.Revision == 0:
			return fmt.Errorf("old row: nothing tells that w%d is newer than w%d, which had no revision", n, i)
		case other.Fill != nil && w.gentle() && got.ackedAt < other.issuedAt-clocksAgreeWithin:
			return fmt.Errorf("went back: got w%d, which was acknowledged before the row of w%d was filled", n, i)
		}
	}
	return nil
}

// clocksAgreeWithin bounds the difference between regions' cluster times in a gentle run.
const clocksAgreeWithin = 20 * ms
