package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Read-through calls are made beside the clients' own. One must miss on a hint, and is
// otherwise judged like any read. No session goes on from it.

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
	op := &gateway.Op{Kind: gateway.Get, Keys: [][]byte{slices.Clone(w.keys[key].name)}, ReadsThrough: true}
	if w.percent(50) {
		op.Load = &wire.LoadOptions{Absences: true}
	}
	var err error
	if op.Token, err = token.Parse([]byte(s.token)); err != nil {
		w.failf("bad token: %v", err)
	}
	sent := &call{m: m, keys: []int{key}, session: s, start: w.now}
	op.Done = func(*gateway.Op) {
		if op.Err != nil {
			// Unlike a client, it takes no time to change region, and so may outrun its past.
			if sent.op = *op; s.visited == 1<<m.region || !errors.Is(op.Err, gateway.ErrTryAgain) {
				w.after(0, func() { w.judgeRefusal(sent) })
			}
			return
		}
		if found, hint := op.Results[0].Found, op.Results[0].Hint(); !found || hint { // a cached absence is both
			w.after(0, func() {
				w.checkMiss(&call{m: m, keys: []int{key}, session: s, got: []int{oracle.Miss}}, hint && !found)
			})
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

// checkMiss judges a read-through that found nothing, or says that it passed over a hint.
func (w *world) checkMiss(c *call, hint bool) {
	w.count("read-through misses checked")
	if !hint {
		w.check(c, oracle.Set{})
	} else if !slices.ContainsFunc(w.writes, func(wr *write) bool { return wr.Key == c.keys[0] && wr.isHint() }) {
		w.failf("false miss: %v passed over a value", c)
	}
}

func (wr *write) isHint() bool { return wr.Fill == nil && !wr.Delete && wr.Revision != 0 }

// checkHit judges write n, which a read-through gave to a session that knew of some writes and fills.
func (w *world) checkHit(n int, known oracle.Set) error {
	if w.writes[n].isHint() {
		return fmt.Errorf("old row: w%d is a hint, which must be loaded again", n)
	}
	return w.history.CheckRevision(n, known)
}
